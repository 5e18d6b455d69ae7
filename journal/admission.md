# Admission under overload

**Problem.** At `202164c2`, one flooding gateway raised the other gateways' delay from 3 ms to 23 to 357 ms. At three times the capacity, decided
requests waited 1.9 s, cancels were refused, and the leader changed five times. A slowdown of half a second [refused requests](bugs/bug-refusals-in-slowdown.md).

## The window

The leader already served its queues in turn. But a session could have 16,384 unanswered requests, and the pipeline behind the leader is first in,
first out. So the limit must apply before the stamp, and it needs feedback within a millisecond. Only the last option was built.

| Option | Assessment |
|---|---|
| A smaller flow window at the leader | Replicas report every 4,096 records, which is 3 ms at the capacity. Each report costs three datagrams |
| The gateway compares its round trip with the lowest one | A lasting rise of the delay, as after the loss of the nearer follower, would cap a gateway for good |
| The same with a minimum that expires | Several flooding gateways take each other's queue for the base delay, unless they drain at the same moment |
| **The lowest round trip plus the leader's present commit delay is the base delay** | Chosen. The commit delay follows disks, followers and cores, and contains no queue of the stages |

`WindowController` sets the limit to the session's rate times that base delay, plus an allowance. This is the rule of FAST TCP: each busy session keeps its allowance
queued, so all get equal rates, and a session with fewer unanswered requests is never limited. The gateway applies the rule itself.
The leader's credit, turns and flow window still bound one that does not.

A fixed allowance of 512 was a wrong guess. A sole gateway that offered 1,200,000/s got 469,000/s with it, and 1,167,000/s without a limit (one run each, on
a contended host). Its window probably crossed the stages as one batch, so that they never worked in parallel. Low delay for the others thus costs a busy session half
of its throughput, which is right only for one that floods. Sessions now divide another 8,192 by their rates. One whose load exceeds 1.5 times what that window
has served loses its part, unless it is nearly alone.

## Refusals

Until a slowdown ends, its backlog grows exactly like an overload's, so the earlier rules on that growth had to get one of the two wrong. The cause differs,
though: in an overload the load has risen, and in a slowdown the service has fallen. A gateway sees both, because its replies' sequence numbers count
all sessions' requests. `OverloadDetector` has two ways into one state:

- The oldest queued request has waited for `maxQueueDelay`.
- For 100 ms the backlog grows, the load is 1.5 times that of the recent seconds, and the partition is as fast as ever. This needs 1,000,000
  decided requests first, because a slow start looks the same.

On entering it, the gateway refuses its queued requests, and then keeps half a window. Cancels and venue events are exempt.

| Wrong guess | What happened |
|---|---|
| The session's highest rate ever is the baseline | The gateway that had funded the accounts saw no surge, and the p99 of decided requests was 1,096 ms. The baseline now decays |
| Four samples of 20 ms exclude a burst | One of 50 ms touched four. It takes five |
| A bounded window keeps the leader from looking slow | Its round trips were still 5 to 14 ms longer than its followers', and it handed over twice in 5 s. Gateways now report saturation, which suspends handovers |
| The standard traffic can show that cancels pass | 45% of it are cancels, also of refused orders, which alone exceed the capacity at three times the load. `bench` no longer sends those |

A load that creeps beyond the capacity is still refused only after `maxQueueDelay`. Until a gateway refuses, a saturated leader can still hand over.

## Runs

[The manual](../docs/reference/faults.md#overload) has the final runs, which miss the targets. In an instrumented run, most gateways settled within 200 ms at a round trip of 11 ms and a queue
of under 15 ms. The busiest took 0.9 s to send the cancels that it had queued in the first 100 ms. One thread cannot generate a flood, because it sends less the more it is served,
so that gateway probably kept its whole window. Without the shared allowance, the others' p99 was 6.8 ms with 1,024, and 7.6 ms with 512 on a contended host.

## Windows in time, and a detection that survives stalls

A trace of every session's backlog, window and round trip, 50 times per second, showed that the steady overload was not the problem: 25 to 55 ms in all. The p99 came from its start.
The runs used `run-overload 3 3`, whose 7 cores can generate three times its capacity of about 1,100,000/s, with the data on tmpfs and other work on the host's other 16 cores.

| Cause | Change |
|---|---|
| `bench` allocated 8 MB at its first refusal, which stalled all senders for 30 ms | It allocates at the start |
| One slow sample restarted the count of five | Samples take 10 ms, and one without a surge only subtracts one from the seven that are needed |
| After 100 ms without a refusal the overload ended, and its next start queued 100 ms again | It lasts for 1 s while the load stays high |
| A full window is answered in one burst per round trip, so most samples looked like a slow partition. Some sessions refused only after 0.8 s | A sample is slow only if the mean of about four is too |
| The busiest session had 10,000 queued cancels, and a twentieth of the capacity | Half of an overloaded session's excess backlog adds to its allowance |
| All windows together held 25 to 30 ms | A session that is overloaded by a surge queues only 512 requests and 1 ms of its own rate. That replaces the detection of floods |

| Build | Offered for | p99 of decided requests, ms | Decided per second, thousands |
|---|---|---|---|
| Before | 5 s | 120, 92 | 1,212, 1,408; a quieter host |
| The first three changes | 10 s | 1,028, 119, 174, 346, 134, 314 | 955, 1,109, 1,067, and about 1,000, 1,050, 1,050 |
| | 6 s | 337, 296 | About 980, 1,010 |
| All | 10 s | 87, 66, 67 | About 980, 1,100, 1,070 |

**The first three changes alone made it worse:** shorter samples were more often without a reply. Old and new were not timed in turn here.

| A session's allowance beside others | The others' p50 and p99, ms | The flooding session, thousands per second |
|---|---|---|
| 512 and its share of 8,192 | 6.3, 14.2 | 756 |
| 2,048 | 4.4, 7.7 | 722 |
| 1,024 | 3.1, 6.1 | 665 |
| **512 and 1 ms** | 3.5, 6.7 | 718 |

Each row is one run. So the earlier price of half the throughput does not apply beside other sessions, whose batches keep the stages busy. A session with over 97% of the traffic keeps its 8,192.
At 90%, a session that had been alone kept 94% beside a second busy one for good.

Those runs applied the small allowance to every session, overloaded or not. That was wrong: slow stages add a delay that the base delay lacks, and at 12 ms the busiest gateway's window no longer
carries its part of 400,000/s. On a contended host, a pause of the leader's machine then had a p99 of 273 and 393 ms, which this may explain. The allowance is now small only during an overload by a
surge, and only while the partition keeps three quarters of its rate.

**What stands in the way.** A burst of 50 ms must not be refused, so the first 70 ms of a surge are queued, and their cancels are decided after 60 to 190 ms. The leader's credit of 2,048, which it
renews by halves, bounds how fast the busiest session sends them. Beside a flood the partition runs at its capacity, where its p99 is above 5 ms whoever sends the load.

## The commit delay in a surge

A trace of every session showed a second cause in the steady overload: saturated leaders commit in 4 to 9 ms instead of 1, and that enlarged the windows that had caused it.
Each row is one run of `run-overload 3 3` on the Xeon VM, at 3,000,000/s for 5 s, one after the other on one cluster. The seconds are the second to fifth of the overload.

| A surging session's window covers | p50, p99 of those seconds, ms | p99 of the first second | Decided, thousands per second |
|---|---|--:|--:|
| The lowest round trip, the commit delay and 1 ms | 25 to 30, 36 to 52 | 196 | 925 |
| Without the 1 ms | 26 to 38, 44 to 335; the host stalled | 124 | 1,021 |
| With half of the commit delay | 16, 23 to 31 | 129 | 1,081 |
| **Only the lowest round trip** | 17 to 26, 27 to 57 | 109 | 976 |
| That, and half the backlog | 13, 19 to 28 | 143 | 1,039 |
| That, and an allowance of 256 | 8 to 9, 15 to 23 | 107 | 1,006 |

The host's noise is as large as the differences between neighbouring rows. The last two were not kept, because the steady state already is below the target, and 256 was not tried with large datagrams.

Beside one flooding gateway, the others' p50 and p99 were 4.5 and 8.9 ms. Without the 1 ms they were 2.8 and 7.3, and the flood got 600,000/s instead of 940,000. The second before a flood had 2.0 to 2.3, and 4.8 to 7.2.
Shrinking the window before the first refusal, and denying a dominant session its urgent allowance, gave 4.1 and 9.6, and were dropped.

Surging sessions now also divide 1,024 requests, so that two of them still fill the stages. That is by calculation: two sessions were not run. With it, overloads of 10 s had a p99 of 67, 74 and 96 ms, and the others beside a flood 12.2 and 7.7 ms.
The old rule had 95 and 8.9 ms in one run each, and **was not timed in turn,** so a gain of the whole-run p99 is not established.

**What stands in the way** is the first second in every row. A surge is detected after 70 to 100 ms, because a burst of 50 ms must pass. The sessions then hold about 70,000 queued requests, mostly cancels, which may not be refused.
They and their successors are over 1% of the 10,000,000 decisions. Beside a flood, the target is about this host's p99 without one.

## Clients of one gateway

A gateway's requests keep their order, so a flooding FIX session kept up to 16,384 requests in front of the others. A queue per client would have to copy
and own the requests. Instead, `RequestQuota` pauses the sessions with more than the mean number of unanswered requests while the library's backlog exceeds
its window. With several partitions a pause would delay the healthy ones, so the fixed quota remains the only limit there. Only a unit test covers this.
