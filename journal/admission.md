# Admission under overload

**Problem.** At `202164c2`, one flooding gateway raised the other gateways' delay from 3 ms to 23 to 357 ms. At three times the capacity, decided
requests waited 1.9 s, cancels were refused, and the leader changed five times. A slowdown of half a second [refused requests](bug-refusals-in-slowdown.md).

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

[The manual](../docs/faults.md#overload) has the final runs, which miss the targets. In an instrumented run, most gateways settled within 200 ms at a round trip of 11 ms and a queue
of under 15 ms. The busiest took 0.9 s to send the cancels that it had queued in the first 100 ms. One thread cannot generate a flood, because it sends less the more it is served,
so that gateway probably kept its whole window. Without the shared allowance, the others' p99 was 6.8 ms with 1,024, and 7.6 ms with 512 on a contended host.

## Clients of one gateway

A gateway's requests keep their order, so a flooding FIX session kept up to 16,384 requests in front of the others. A queue per client would have to copy
and own the requests. Instead, `RequestQuota` pauses the sessions with more than the mean number of unanswered requests while the library's backlog exceeds
its window. With several partitions a pause would delay the healthy ones, so the fixed quota remains the only limit there. Only a unit test covers this.
