# A leader that is slow but alive

Failure detection saw only late heartbeats. A leader with a steady delay, a busy processor or a slow disk kept leading.

## What to compare

| Option | Assessment |
|---|---|
| The commit latency against its own history | It cannot tell a slow leader from more load or two slow followers |
| A member's own cycle and sync times | Blind to the network |
| Solve the three round trips for one delay per member | One slow link accuses both of its ends, and no handover helps |
| **The shorter of a member's round trips minus the third link's, plus its sync time beyond the slower peer's** | Chosen. The echo fields add 32 bytes to a status, and no datagram |

Each member judges only itself and publishes the verdict. If all judged all, they could select different next views, and the
highest would prevail, even if the slow member led it.

The handover needed no new protocol. An abdication follows the leader's last entry, and both followers enter the next view on
reading it, so the slow member is not on the view change's path.

## Runs

`benchmarks/run-leader-faults 3 4` at 400,000 requests/s. The one run of `4346c72` lost 158 s to steal time and refused requests
throughout, so only its view changes are usable. Two earlier runs of the new code were saturated from their first second, by
compression or steal time. In one, the saturation itself caused one handover, and the rule for a successor that was never fast
then blocked the handover for a real delay.

| Fault | `4346c72`: new view after, ms | Plain mean of round trips: new view after, ms | Longest delay, ms |
|---|--:|---|---|
| Killed | 23 | 23, 30, 24 | 39, 62, 44 |
| Paused | 99 | 24, 27, 25 | 45, 66, 57 |
| 20 ms of delay | none | 230, 208, 194 | 51, 53, 46 |
| Jitter | 1,013 | 602, 614, 610 | 482, 465, 485 |
| Busy processes | none | none, none, 1,885 | 14, 14, 44 |

Starting a delay takes about 180 ms of these times.

- The gain for a pause is that of the silence margin alone: 15 ms instead of 60. Its price was two needless view changes as
  the load began, in one of the three runs.
- A delay of 20 ms begins with 20 ms of silence, so the failure detector moves the view before the comparison does.
- Jitter exposed a defect in the transport: it assembled only four packets at a time, so nothing committed until the progress timeout.
- Wrong guess: that the mean round trip would show a busy processor. The p99 rose from about 3 ms to 8 to 13, without a
  verdict. The one view change came from silence.

A leader that waits for its processor runs no rounds, so a stall yields one sample among hundreds. Weighting each round trip
by its duration gives the delay that a request sees. The leader's excess was then 0 in all but one of 30 healthy windows, and
mostly 1 to 3 ms beside the busy processes. Three more runs had that, the transport's fix and a few trace lines, without steal time:

| Fault | New view after, ms | Longest delay, ms |
|---|---|---|
| Busy processes | 873, 1,457, 1,834 | 24, 14, 20 |
| 500 writes/s | 76, 639, 658 | 100, 22, 10 |
| Jitter | 608, 494, 562 | 20,534 refused; 329; 13,406 refused |
| Killed | 23, 23, 23 | 38, 39, 39 |

- A planned handover costs at most 10 to 24 ms, not one round. After a kill, detection took 21 ms, the view change 3, and the
  first commit 7 to 8 more. That last part includes the gateways' retransmission, and is the next thing to examine.
- The first view change for the disk was no handover: it came before any verdict.
- With the transport's fix, the jittering leader commits slowly instead of not at all, and gateways refuse. The window is
  therefore now 40 ms on dedicated cores, so a verdict can take 160 ms instead of 400. That has run only in the simulator.

## A planted bug

The successor of a slow leader was made to keep its own log.

| Variant | Test | Result |
|---|---|---|
| It skips the choice of the best log | 60 general and 15 slow-machine seeds | Not noticed. The tail merge fetches the same entries |
| It also skips the tail merge | 9 slow-machine seeds | Not noticed. A slow link loses nothing, so the successor lacked nothing |
| The same | 9 seeds of the new `LossyHandoverScenario` | 1 failed in `ProgressChecker`, but perhaps for the defect below. Probably the replicas' witness check refused the short log in the others |
| The same | New: `successorCopiesTheCommittedEntriesThatItLacks` | Failed on the invariant "a view starts with every entry that a voter has committed" |

That scenario later found a real defect. When a lossy successor failed to start its view, the view could return to the slow
member, which then applied the 60 s rule for successors to itself.

## Refills

Refusing a saturated spare outright would leave a group without its third node when all spares are busy, so it is the last
resort for a dead slot, and never the target of a second move. The load is the lowest of ten seconds, because a starting JVM
takes all idle time. Spinning threads count as load, so a machine with a core per node is never saturated.

## A shorter silence margin

A trace of the view change on 32 cores, in ms after the new leader entered the view: promises durable at 1.0, leader active at 1.7,
follower active at 2.4, gateways informed at 3.5, first commit at 6 to 9, and an answer for every gateway at 10 to 15. So the 20 ms of
detection cost more than a needless view change. The connection probe gained nothing for a kill, probably because Linux frees a
process's memory before it closes its sockets.

Three alternating runs each, with the command of [the manual](../docs/reference/faults.md). The changes ran together, but each row depends mostly on one.

| Change | Figure, ms | Before | After |
|---|---|---|---|
| Margin of 6 ms, from 15 | Longest delay, killed | 34, 36, 34 | 21, 23, 22 |
| | Longest delay, paused | 43, 43, 32 | 22, 24, 28 |
| Evidence of 0.6 ms times seconds, from 1.5 | New view beside busy processes | 1,093, 2,017, 1,922 | 336, 1,538, 349 |
| Windows of 25 ms, and reordered statuses are sampled | Longest delay, jitter | 195, 247, 216 | 154, 26, 41 |

In the last two runs with jitter, the margin moved the view first. The meter had ignored reordered statuses, so it saw only the
fastest ones: it reported 4 ms for a jitter of 60, and now reports 35.

10 ms for a kill would need a shorter heartbeat and a backlog that is served oldest first. Neither was built.

Later, the margin's memory of a stall fell from 5 s to 1 s on dedicated cores. With the leader's whole machine paused, killed and paused, the longest delays had been 31, 34 and 45 ms.
Paused twice and then killed, they were 37, 35 and 29, on another host and build. The logs showed the least margin, and an active view 15 ms after the last status. In the simulator, whose
code costs nothing, the longest delay is 14.3 to 15.0 ms. So 15 to 20 ms pass after the view has started, which was not traced.

A resumed leader also caused a second view change, which cost 23 and 25 ms. It read the peers' old suspicions, saw that neither received from it, and entered its own next view.
It now ignores suspicions that do not name its new incarnation. Applying that to followers too blocked a view change while one disk was stalled.
Afterwards, two pauses and a kill gave 33, 29 and 31 ms, and a p99 of 3.7, 2.5 and 5.3 ms in the next second. A kill at 1,300,000/s gave 39 and 10.0 ms.

## A paused follower

Without one machine, every second's p99 was 4 to 7 ms instead of 2, in all six runs. The survivors' polling threads use no more
processor time than before, so the likely cause is that their [run-queue waits](long-cycles.md) are no longer masked by a third chain.

The second of the resume had 8 to 19 ms; an earlier 154 ms did not recur. At 200,000 requests/s, the threads that serve the log then took
155 to 220 ms on the donor, and C2 up to 220 ms, all at normal priority. That is not fixed.

## Separate machines

Three 4-core VMs with tunnels, round trips of 1 to 2 ms and up to 39 s of steal time per run. A second's p99 was 10 to 50 ms without a fault.
The injector of delays takes a core, and about 0.35 s to start. No completed check found a wrong answer; the first run's servers stopped before its check, and the second run's verdict was not kept.

| Build | Requests/s | Leader's jitter: periods, refusals | Longest delay, killed and paused, ms |
|---|--:|---|---|
| Before | 400,000 | 1: **37,457** | 100, not recorded |
| One override of the rules against flapping per minute; margin of 6 ms | 100,000; 200,000 | 2: none | 69, 83; 70, 53 |
| Reordered statuses are sampled | 200,000, twice | 2: none | 44, 45; 44, 74 |
| The same, later | 200,000; 400,000 | 2: **7,137; 199,270** | 48, 46; not hit, 69 |
| The override returns after 1 s; a new leader has a margin of 60 ms | 400,000, twice | 10: **20,297; 15,280; 32,351** | 82, 55; 74, 147 |
| A token bucket | 400,000 | 8: none | |
| A view's initial log is no loss | 400,000, twice | 10: none | 54, 59; 49, 81 |

- Noise makes every member slow now and then. So the rules against flapping were usually in force when a real fault came, and so was
  the limit of one override per minute. The leader stayed until it was ejected for loss.
- With a margin of 6 ms, a new leader was deposed while it took the backlog, up to twice in succession.
- Wrong guesses for the refusals after a prompt handover: a relay through the slow machine, and a held session. A log line showed that a follower's
  request for the view's initial log counted as loss, which limited the new leader to 16 uncommitted entries for 5 s.
- Near saturation there were seven handovers in two minutes, and 11 to 23 views on 2-core machines. The token bucket bounds that. Its price
  showed in one run: after four handovers in 25 s, a leader with a slow disk stayed for the 2 s of that fault.
- The view moved within 0.2 to 0.7 s for busy processes in seven runs and after 2.2 s in one. Before a probation could be overridden, it twice did not move.
  It moved within 0.5 s for a delay of 20 or 40 ms, and otherwise within 0.9 s for a disk of 500 writes/s. On a follower, these faults gave a p99 of 10 to 29 ms.
- A flapping link to the gateways delayed requests by 113 to 216 ms at its first interruption, and by no more than the noise at the next two.
- One schedule paused three replicas 4 s after a machine had resumed, which had not yet caught up. The stage lost its majority, and refused 766,562 requests.
- Not traced: 9,329 refusals without a fault in one of the last runs, after 12 s in which the p99 often exceeded 200 ms, and three such seconds in an earlier run.
  The guess was the limit of 16 entries, set by a few real losses. But at 0.05% loss, one run with that limit and one without had
  worst seconds of 40 and 36 ms, and no refusal.

## Refills on real processes

A starved replica was ejected for lag, and then for loss. That restarted its timer, and the slot moved after 58 s. Only a readmission ends
the timer now, and three runs took 31.5 to 32.1 s. In two of them the slot went to another busy spare: emulated machines all see their host's load.

With two busy spares and an idle one, each a 4-core VM, three slots went to one spare each. A spare whose newest node was starting counted as
saturated, so all three tied. That now applies only without a free core, and in one more run all three slots went to the idle spare.

## The design at that time

### Slow machines

Every 25 ms (100 with the `shared` profile), each sequencer compares its round trips and sync time with those of the other two. A round trip includes the
waits for a processor. A member is **slow** if their sum is twice its peers', and at least 1 ms more (10 ms with the
`shared` profile), for four comparisons at an excess of 10 ms and 0.6 s at 1 ms. `status` then warns `slow machine: NAME`, and
`log_excess_delay_nanoseconds` has the excess. A slow member is not ejected.

A slow leader stops stamping and gives up its view, so nobody waits for a timeout. These rules prevent flapping:

- All three members must run. One slow link, or a delay that two members share, makes nobody slow.
- A member that was slow is the last choice for 3 s, and takes no handover with the `shared` profile. Each relapse doubles that time, up to 60 s.
- A group makes three such handovers in succession, and then one a minute.
- A successor that is slow from its first second keeps the view for 60 s, because the leader's own load may be the cause.

With the `dedicated` profile, an excess of 15 ms overrides the last two rules. A member does that again only after it has led for 1 s
without such an excess, or after 60 s.

A gateway that loses its link to the leader sends through a follower, and stays there until the leader has answered every probe for 10 s.

### A spare that cannot keep up

    sudo benchmarks/run-slow-spare 6 1

Other programs saturate the spare that has taken a risk replica, at 50,000 requests/s. In three runs the slot moved again after
31.6, 31.5 and 32.1 s, and no request was refused. Emulated spares all measure their host's load, so this does not test the choice of the spare.

## A leader that a surge makes slow

On [separate machines](separate-machines.md), a step to 1,600,000 requests/s made the leader hand over twice, before any gateway had refused a request and reported saturation. Each change cost 100 to 170 ms.
The leader does more than a follower, so at the capacity its round trips are always longer. `SurgeDetector` now compares the log's rate since the member was last fast with that of its last whole fast second.
From 1.25 times that, the load explains the slowness, and the leader stays for up to 30 s, unless gateways refuse requests because the partition has slowed down.
The thread's CPU time would be the more direct signal, but it includes spinning and misses a saturated tunnel or link. Only `SlowLeaderTest` has checked the rule, and a load that stays near the capacity can still cause a handover.
