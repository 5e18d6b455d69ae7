# Fault scenarios on real processes

## Problem

The same faults must serve as tests on two busy cores and as benchmarks at 400,000 requests/s, without
root privileges and without a fault switch in a production node.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Packet loss, disk stall | `tc`, `iptables` or device-mapper; decorators of `Network` and `Disk` | Decorators. The tools need root |
| Control channel | An operator message; a memory-mapped file | The file. A message would put fault injection into the protocol, and could not reach an isolated node |
| Target | Any cluster directory; a temporary cluster | Temporary only, because scenarios erase disks |
| Deadlines | Asserted; reported | Reported. A scenario fails only on a violated promise, or if a reaction takes over 60 s |
| "No answers without a majority" | A constant count of decisions; a probe | A request that a spare gateway sends after the kill. The count can legitimately rise, from replies that were already confirmed |
| "The wrong replica is the fastest" | Repeat until it happens; pause its peers | Pause its peers until it has computed the wrong result |

## What failed

- At first the fault started when the warm-up's time had passed. On a saturated machine the sender was over
  3 s behind schedule, so `no-fault` passed with no measured request. It now starts when the warm-up's
  requests are answered.
- Polling the status every 25 ms took a quarter of a core. The interval now grows with the wait.
- The first test of two gateway processes assumed that the second would start within 10 s. On two
  busy cores it did not. The first process is now paused meanwhile.
- A node of a test cluster once found its port in use. Test ports came from 20,000 to 32,000, "below the ephemeral
  range", but that machine's range was 16,384 to 32,767, so any client socket could take one. The search now reads the range.
  It also holds a lock port per block, because two concurrent test classes could select the same unbound ports. That race was found
  by reading the code, not in a run.
- Two loss scenarios ejected a healthy node for [the losses of an earlier scenario](failure-detection.md#losses-that-were-reported-13-s-late).
  The benchmarks start a cluster per scenario, so only the tests, which share one, could find this defect.

## Defects found

- A fenced `replay` never exited.
- Nodes did not start in a directory whose name contains `%`, which Logback parsed as a pattern.
- At 400,000 requests/s on a saturated 8-core machine, an order replica and a sequencer fetched state more
  slowly than the stream grew, and never rejoined. All 32 scenarios had passed at 4,000 and at 100,000.

## Cost

The system tests start well over a hundred JVMs, so they build a class data archive first, as the launcher does. With it
the 69 tests took 224 s on 8 cores and 356 s on two, one class at a time. Two classes at a time took about 135 s on 8 cores,
without one class of 25 s. The archive's gain was not measured on the same tests.

## Three runs of all scenarios at 400,000 requests/s

One run per scenario on 8-core machines, which differ between the rows. None gave a wrong answer.

| Commit | Passed | `no-fault`, worst second's p99 | Ejection for loss | Loss scenarios with refusals | `replicas-killed`: refused, rejoin | `disk-corrupt` rejoin |
|---|---|---|---|---|---|---|
| `558fcbe` | 32 | 137 ms | 0.6 to 3.4 s | 4 of 10 | 751,058, 45 s | 20 s |
| `3ad5f23`, small batches | 32 | 125 to 329 ms | 0.4 to 0.8 s | 10 of 10 | 75,042, 17 s | 32 s |
| `66ad1fd` | 31 | 44 to 250 ms | 0.3 to 1.9 s | 2 of 10 | 0, 15 s | Over 60 s, on the slowest machine |

Loss was found sooner with small batches, probably because the detector needs a number of datagrams, and a
saturated cluster sends few large ones. In the failed run the order replica fetched each checkpoint in 1 to 5 s,
but four times no upstream replica still held its next batch.

## Before and after the work on recovery

One run each at 400,000 requests/s. The last column also contains the speed work of the same period.

| | 8 cores, `66ad1fd` | 32 cores, `7df93eb` | 8 cores, `cf76109` to `9ffc176` |
|---|---|---|---|
| `rejoin` | 9.3 s | 4.1 s | 6.1 s |
| `power-loss-one`, `disk-old` | 27.6 s, 31.3 s | 5.6 s, 8.6 s | 7.1 s, 8.5 s |
| `disk-corrupt` | Over 60 s | 13.1 s | 9.0 s |
| `wrong-decision-risk`, refused | 0 (order: 817,908) | 193,808 | 0 |
| Longest delay: leader killed, paused | 116 ms, 157 ms | 40 ms, 131 ms | 127 ms, 186 ms |

## Where a failover's time goes

Two instrumented runs of `leader-killed` on 8 cores, with longest delays of 139 and 159 ms:

| Step | Time |
|---|---|
| SIGKILL until the followers suspect the leader | 39 and 41 ms |
| View change | 4 and 16 ms |
| Until the new leader's first batch | 28 and 30 ms |
| Backlog | Stamped at only 480,000 to 650,000 requests/s, so it lasts for hundreds of milliseconds |

The killed process took 77 and 93 ms to exit. The kernel unmaps its memory before it closes its sockets, which probably is why
the refused connection comes so late. Rejected: a margin of 20 ms instead of 60 when the TCP probe is unanswered too. It would
save about 15 ms after a kill and 40 ms after a pause, but any 25 ms stall of a virtual machine would then change the view.

## The design at that time

### Fault testing

    ./orderpipe chaos
    ./orderpipe chaos --scenario leader,power-loss --rate 100000 --warmup 10
    benchmarks/run-faults 400000

`chaos` starts its own temporary cluster; the nodes of other clusters have no fault injection. It runs
the scenarios in an order that `--seed` selects. The seed also selects the nodes and the requests, but
real processes do not repeat their timing. `benchmarks/run-faults` gives each scenario a fresh cluster.

Every scenario checks each answer and the final account states against a model, compares the replicas'
digests, and requires all 12 nodes to become active again. A failed run keeps its logs and disks.
Reaction times are reported, and fail a scenario only after 60 s.

| Scenario | Fault | Also checked |
|---|---|---|
| `no-fault` | None; the reference for the others | |
| `replicas-killed`, `-paused` | SIGKILL or SIGSTOP for one replica of each stage | Decisions continue |
| `leader-killed`, `-paused`, `-isolated`, `-disk-stalled` | The sequencer leader fails | Decisions continue |
| `slow-leader-delay`, `-jitter`, `-processor`, `-disk` | The leader's machine is slow | The leader changes, and `status` names the machine |
| `leader-clock-ahead` | The leader's clock is two days ahead while a day is closed | `status` names the clock, and the day starts at the true time |
| `partial-delivery` | The leader is killed while a follower and an order replica lack at least 2,000 requests | The old leader's committed entries are on both other disks. All sequencers stop for this comparison, so ignore the latencies |
| `loss-into-X`, `loss-from-X` | 1% datagram loss at the `leader`, another `sequencer`, or an `order`, `risk` or `reply` replica | That node, and no other, is ejected for loss |
| `rejoin` | A risk replica loses its disk while many orders are open | Decisions continue |
| `majority-lost-ROLE` | Two nodes of a group are killed | Requests are refused, none is decided, and service resumes with one node back |
| `power-loss-one`, `-all` | One node of each group, or all, are killed and lose their shared memory. Unsynced writes survive; only the simulator drops them | |
| `disk-old`, `-empty`, `-corrupt` | One node of each group restarts with such a disk | Decisions continue |
| `disk-full-one` | One node of each group cannot extend any file | Decisions continue |
| `disk-full-two` | The same, and a second node of one group | Deposits are refused as `low_disk`, and decided again when that node has space |
| `wrong-decision-STAGE` | The fastest replica computes one wrong result | It is ejected for `digest_mismatch` and rebuilt |
| `gateway-twice` | A second client takes over a gateway ID and resends its requests | The first is fenced, and each request is applied once |

### All scenarios

    benchmarks/run-faults 400000

This runs each [scenario](#fault-testing) on a fresh single-machine cluster. The fault starts after 15 s of load and
lasts 3 s. [The last complete tables](fault-runs.md) are of earlier builds, as are the runs on separate machines
and those of `sudo benchmarks/run-slow-rejoin 400` on a network of 400 Mbit/s.

| Figure | Meaning |
|---|---|
| Worst second's p99 | Includes the recovery. "-" if requests were refused |
| Longest delay | Of the decided requests |
| ejection, refusal, handover | From the start of the fault |
| readmission, rejoin | From its end until all 12 nodes are active, including the start of the JVMs |
| resumption | From the restart until requests are decided again |
