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
