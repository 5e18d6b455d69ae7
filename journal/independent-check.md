# The independent check

The product's checkers were written beside the code that they check, and its fault tests run on one
machine or in the simulator. So a model that wrote none of that code listed the promises
([docs/concepts/guarantees.md](../docs/concepts/guarantees.md)), wrote [its own recorder and checker](../testing/verification/README.md),
and ran them on separate machines. The [last section](#features-under-load) has the runs of the current build's features.

## Method

- **Machines.** Servers A, B and C each ran one node of every group; a fourth machine ran 20 gateways.
  All were 8-core VMs, linked by user-space tunnels with an MTU of 1,500. The tunnels are much slower
  than a real network and vary between runs. A power loss dropped unsynced writes, and the proof files
  were deleted before the restart. Direct writes survived it, so torn log frames were not tested.
- **Load.** 75,000 requests/s, half of what this network carries, with a timeout of 3 s so that outages
  leave unknown outcomes. 3% of the rows are retries of any age.
- **Answers.** Every decision is compared with a model in sequence order. Afterwards every unknown row
  and every 23rd other row is retried through another gateway, which tests durability and that a refused
  row was not applied. Account states and digests are sampled about once a second.
- **The checker's own test** rejects 32 corruptions of a correct record, and 7 empty records.
- **Not covered:** several partitions, the FIX and HTTP gateway, and faults at 400,000 requests/s.
  Memory and replacement are covered from run 4 on.

In the tables, the delay is that of decided requests, from the fault's start until the next fault.
Recovery runs from the fault's end until `status` shows 12 active nodes. It includes the start of the
JVMs, and its resolution is about 1 s. Each figure is one occurrence.

## Run 1: commit 558fcbe, 36,000,000 rows, 22 faults

No answer, order, retry or digest was wrong. Except for a full disk, faults of one machine refused
nothing. The verdict was still `fail`: five times, not all nodes were active when the next fault began.

| Fault | Time until the next fault | Still recovering |
|---|--:|---|
| All processes of B killed | 11 s | Its order replica and its sequencer |
| C paused for 5 s | 9 s | Its sequencer |
| B returns empty after 20,000,000 rows | 24 s | Its order replica |
| B and C killed during that transfer | 22 s | The same replica |
| Power loss on all, and C returns empty | 29 s | Its order replica, which was active after 61 s |

All of them rejoined. The last one copied its index for 55 s; its directory then held 0.9 GB. P9 has no
time bound, and the schedule had assumed a faster network. Nothing was made faster. The later runs leave
more time and empty a disk earlier, when the index is smaller; the check itself is unchanged.

The overlap also gave the worst failover: 670 ms, when the leader lost power while C's sequencer still
lagged. The other faults of one machine delayed a request by at most 162 ms.

## Run 2: commit 4ef17b5, 16,875,000 rows, verdict `pass`

| Fault | Longest delay (ms) | Refused | Unknown | Recovery (s) |
|---|--:|--:|--:|--:|
| None | 35 | 0 | 0 | |
| A loses power and returns with an old disk | 40 | 0 | 0 | 10.5 |
| B, the leader, restarts with 16 random bytes in every file | 108 | 0 | 0 | 19.6 |
| All disks full for 10 s | 1,484 | 767,882 | 0 | 1.8 |
| All disks slow, power loss on all, C returns old, and a second power loss during the recovery | 135 | 1,460,288 | 46,230 | 23.6 |
| End of day during up to 24 kills of random nodes in 15 s | 2,273 | 660,354 | 42,781 | 0.5 |
| The gateways receive nothing for 6 s | 79 | 414,291 | 38,874 | 1.1 |

Both delays over 1 s occurred while a stage lacked a majority.

## Run 3: commit 5d58317, 27,000,000 rows, verdict `pass`

The checker compared 24,712,028 decisions, 1,287,403 final retries, 318 account states and 7,480 digests.
All 118,655 unknown rows were resolved. A star marks the machine of the sequencer leader.

| Fault | Longest delay (ms) | Refused | Unknown | Ejected | Recovery (s) |
|---|--:|--:|--:|---|--:|
| None | 43 | 0 | 0 | | |
| A's three replicas killed | 34 | 0 | 0 | Those three | 3.0 |
| C's three replicas paused for 5 s | 68 | 0 | 0 | Those three | 3.2 |
| B\* loses power and returns empty | 122 | 0 | 0 | B's four nodes | 13.8 |
| C\* paused for 5 s | 136 | 0 | 0 | C's four | 5.2 |
| Power loss on A\* | 123 | 0 | 0 | A's four | 9.3 |
| B\* isolated for 6 s | 114 | 0 | 0 | B's four | 3.8 |
| C\* cannot send for 6 s | 116 | 0 | 0 | C's four | 0.4 |
| A\* cannot receive for 6 s | 119 | 0 | 0 | A's four, for lag | 4.3 |
| B\* cut from the gateways for 6 s | 81 | 0 | 0 | | 0.3 |
| 1% loss from B\* for 8 s | 48 | 0 | 0 | B's four, for outbound loss | 1.3 |
| Disk of C\* at 20 IOPS for 8 s | 35 | 0 | 0 | Its sequencer and order replica, for lag | 0.0 |
| End of day | 19 | 0 | 0 | | |
| Disk of A\* full for 8 s | 28 | 342,277 | 0 | | 1.1 |
| B and C killed for 5 s | 38 | 630,360 | 40,349 | B's four | 6.8 |
| Power loss on all for 5 s | 48 | 773,958 | 36,291 | | 7.3 |
| All three isolated from each other for 6 s | 25 | 422,722 | 42,015 | One reply replica for 1.5 s afterwards, for loss | 2.8 |
| 1% loss, duplication and reordering from all three for 8 s | 35 | 0 | 0 | Six nodes in turn, for loss | 2.6 |

## What the network carries

`orderpipe bench --seconds 10`, one run per figure, each with the verdict `pass`.

| Offered per second | 558fcbe: decided per second; p50, p99 | a6580f9: the same |
|--:|---|---|
| 25,000 | All; 9 ms, 18 ms | |
| 75,000 | | All; 12 ms, 26 ms |
| 100,000 | All; 21 ms, 106 ms | All; 10 ms, 25 ms |
| 125,000 | | All; 15 ms, 63 ms |
| 150,000 | All; 18 ms, 49 ms | All; 107 ms, 301 ms |
| 175,000 | | 124,000 |
| 200,000 | 87,000 | |
| 300,000 | 62,000 | |
| 400,000 | 49,000 | 170,000 |

So 400,000 requests/s and a p99 of 3 ms are not shown between machines with this MTU.

## Findings of runs 1 to 3

1. **A power loss emptied `cluster.toml` and the node key.** `init` synced them, but nothing synced the
   copy on each machine. A did not start after a power loss two minutes later, which ended the very first
   attempt. `format` and every node now sync both. The simulator could not find this, because it has no
   configuration files. Runs 2 and 3 used an unsynced copy again.
2. **Overload made throughput collapse** to a third of the network's capacity (table above). A follower
   repeated a repair request of up to 128 KiB after 2 to 32 ms, whatever the round trip, and sent 12,007 of
   them. The timeout now follows the round trip, and the leader has a congestion window. The window shrank
   only two or three times per series, so the timeout probably did most of it; the two were not measured
   separately.
3. **`replay` dated a refused row on day 1** when it had never reached the cluster. A retry with that
   date would have been rejected as `day_closed`. The cell is now empty.
4. **One machine's full disk refuses all orders and deposits**, although the other two could continue.
   That is documented, but it is the only fault of a single machine that refused anything.
5. **`replay` validates about 450,000 rows/s**, so a file of 36,000,000 rows starts after 80 s.

A reading of the log protocol, sessions, confirmation and gateway outcomes found no safety defect. About
50 command lines and request files with boundary or invalid values found only imprecise messages.

## Wrong guesses

- The checker's first violation was its own. It expected `day_closed` to leave the ID unused, but the
  product records that rejection and returns it to a retry, as P2 requires.
- Overflowing socket buffers were the first suspect for finding 2. The kernel had counted none.

## Review of the changed schedule

Run 3 has the same safety checks as run 1, but its longer gaps make it less strict about recovery time.
Its pass therefore does not clear the failure of run 1.

## Review of the checker

A second model, which also wrote no product code, closed these gaps before run 4.

- Unknown rows, which are those in flight during an outage, were not checked for their order.
- Recovery relied on a node's own claim to be active. It must now also have applied the stream.
- The time until the first refusal, cancels on full disks, and stale account samples were not checked.
- No schedule was recorded. `verification/short-gaps.csv` reconstructs run 1's from the table above: the same
  five faults with the same gaps, after at least as many rows. Its other 22 faults are those of runs 2 and 3, mostly with
  gaps of 9 to 11 s. Run 1's other faults and gaps are unknown.

Runs 4 to 6 used 1,472-byte datagrams on tunnels with an MTU of 9,000, which makes TCP transfers faster.

## Run 4: commit d269fc3, short gaps, 37,500,000 rows, verdict `fail`

No answer, order, retry or digest was wrong. An empty order replica now rejoined in 15 s. But five times a
node was not active when the next fault began, and one such overlap left 465,730 requests undecided.

Each time a risk replica was late. This workload leaves millions of open orders. Their 150 MB snapshot was
one file, so it used one connection (5 to 8 s), was fetched twice, and took 9 s to load row by row. The
fixes were parallel chunks, no second fetch, and tables that are sized before the load.

P6 failed twice, by stalls of 138 and 127 ms while all 12 nodes were active.

## Run 5: commit 45fd337, random schedule 1, 35,400,000 rows, verdict `fail`

Every answer was right, and every rejoin, both refills and `replace` were in time. P6 failed once, by a stall
of 150 ms, 7 s after a pause had ended. No node logged anything, and no safepoint or virtual CPU stalled.

## Run 6: commit cf76109, short gaps, not finished

The machines had to be returned before the answers were checked. Every rejoin was in time. P10 failed: one
order replica reached 1,415 MiB, and its peers 609 MiB at most. It made 14 MB of garbage per second, which
was collected once a minute. The [likely source](platform-assumptions.md#mismatches) is an allocation in each native call
that the JIT usually removes.

This run had no unexplained stall. Pings showed that the tunnels themselves stall: by 126 ms to all servers
at once, when a command was run on the machines. They were then wrongly suspected of all stalls.

## Runs 7 and 8: commit 9d9e354, MTU 1,500, verdicts `fail`

No answer, order, retry or digest was wrong in either, and memory was within its limits.

**Run 7, short gaps.** Every rejoin was in time. P6 failed by one stall of 171 ms. It began at row 2,440,000,
as one did in runs 4 and 8, at different sequence numbers. That is where the open orders outgrow 16,384 table
segments, and all three risk replicas [allocated a large array](platform-assumptions.md#mismatches) at once.
Disk reads by `replay`'s sender and the kernel's writeback were wrong guesses. The second stall of run 4 and
that of run 5 had the same length, but their cause was not shown.

**Run 8, random schedule 2, on 4-core servers.** Six restarts missed their gaps of 9 to 20 s, and three of the
resulting overlaps left requests undecided. Under this load a node's JVM took 3 s to start and up to 4 s more to
make progress. One restarted sequencer was silent for the whole refill delay of 12 s and lost its slot, which left
no spare for a later refill. **This is not fixed:** the gaps hold only on 8 cores. Two further violations were the
test's own, whose fault times were late by up to 1 s; later runs use the exact start time.

## Run 9: commit 3787556, short gaps, MTU 1,500, 37,500,000 rows, verdict `pass`

This is run 7 after its fix, with the same requests, on new 8-core servers. It clears the failure of run 1.
The checker compared 33,908,218 decisions, 1,817,671 final retries, 367 account states and 9,866 digests.
Peak memory was 345 MiB for a sequencer, 675 for order, 696 for risk and 200 for reply.

| Fault | Longest delay (ms) | Refused | Unknown | Recovery (s) | Permitted (s) |
|---|--:|--:|--:|--:|--:|
| None, before and after | 32 | 0 | 0 | | |
| `kill-replicas` | 54 | 0 | 0 | 6.7 | 10 |
| `pause-replicas` | 22 | 0 | 0 | 2.8 | 9 |
| `kill-machine`, twice | 161 | 0 | 0 | 7.6, 5.7 | 11 |
| `pause-machine`, twice | 125 | 0 | 0 | 2.8, 1.6 | 9 |
| `power-loss`, twice | 169 | 0 | 0 | 6.1, 6.8 | 11, 17 |
| Five partitions of one machine | 123 | 0 | 0 | 0.4 to 2.9 | 9 |
| `packet-loss`, twice | 29 | 0 | 0 | 1.4, 2.5 | 9 |
| `degrade-all-links` | 103 | 0 | 0 | 3.2 | 9 |
| `slow-disk`, `full-disk` | 61 | 0 | 0 | 2.0, 0.4 | 9 |
| `empty-disk`, after 20,000,000 rows | 63 | 0 | 0 | 13.2 | 24 |
| `old-disk` | 125 | 0 | 0 | 9.9 | 22 |
| `end-of-day` | 20 | 0 | 0 | | |
| `full-disk-all` | 31 | 225,602 | 0 | 0.0 | 9 |
| `isolate-all` | 33 | 427,589 | 39,343 | 1.3 | 9 |
| `block-replies` | 32 | 419,229 | 39,862 | 1.2 | 9 |
| `kill-other-machines` | 45 | 730,228 | 41,085 | 5.9 | 22 |
| `power-loss-all` | 46 | 916,985 | 37,885 | 7.8 | 11 |
| `power-loss-all-with-empty-disk`, after 33,000,000 rows | 55 | 676,440 | 37,534 | 11.8 | 29 |

## Run 10: commit 3787556, random schedule 2, 8-core servers and 4-core spares, verdict `fail`

All 32,931,339 decisions were right, memory was within its limits, and all 12 slots moved without a refusal.
Twice, nodes that restarted on the 4-core spares were not active within their 11 and 15 s. The first time,
the next fault then took the majority, and 62,777 requests were refused. This is the weakness of run 8.

## Run 11: run 10 on five 8-core machines, 36,375,000 rows, verdict `pass`

Only the spares differ from run 10, so this pass does not clear its failure. The checker compared 33,920,430
decisions, 1,700,025 final retries, 479 account states and 10,323 digests, and memory was within its limits.

Faults of one machine refused nothing, and delayed a request by at most 299 ms, after `corrupt-disk`. Two refills,
the return of both old occupants and `replace` delayed none by more than 76 ms. The closest rejoin took 8.8 of
the permitted 9 s, after `kill-replicas`.

## Runs 12 to 14: commit 7f2ed1c, 4-core servers, MTU 1,500, verdicts `fail`

No answer, order, retry or digest was wrong, and memory was within its limits. But six restarts missed their gaps,
so **the failure of runs 8 and 10 is not cleared**. This commit was not checked on 8-core servers.

The spares had 4 cores too, and the gateways' machine 6. The load alone left a server about half idle. For lack of
machine time, the fixed schedule ran in two parts, each on a new cluster. Its gaps were unchanged, but the second
part had 14,000,000 fewer rows of state, which makes it easier than run 9.

| Run | Schedule | Decisions | Final retries | Account states | Digests |
|--:|---|--:|--:|--:|--:|
| 12 | Random schedule 2 | 32,501,200 | 1,742,468 | 641 | 11,004 |
| 13 | Short gaps: `cut-from-gateways`, and all from second 211 on | 18,866,823 | 1,136,142 | 327 | 8,248 |
| 14 | Short gaps until second 211 | 15,286,909 | 792,355 | 323 | 6,815 |

The recovery times below are from the nodes' logs.

| Run | Fault | Recovery (s) | Permitted (s) | Effect in the next interval |
|--:|---|--:|--:|---|
| 12 | `power-loss` | Interrupted by the next fault | 11 | None |
| 12 | `power-loss-all` | 19.9; available after 15.8 | 15 | 203,572 refused |
| 13 | `old-disk` | 21.8, too late for the last status sample | 22 | None |
| 13 | `kill-machine` | 22.7 | 11 | The lossy machine was ejected late, and its order replica not at all |
| 14 | `kill-replicas` | 11.6 | 10 | No majority: 54,062 refused, and a delay of 1,169 ms |
| 14 | `power-loss` | 19.6 | 11 | No majority: 465,501 undecided |

- **The restarts wait for CPU time.** In the slowest, the machine was 1% idle with 21 runnable threads, and 4 s passed
  before a node logged its start. All four misses of runs 13 and 14 were on one machine. Two others recovered from
  `kill-machine` in 9 s, and one from `empty-disk` in 10 s. Why that machine was slower is unknown.
- **A slow start multiplies the work.** Replicas with intact disks fetched a new checkpoint. In at least three of these
  restarts, that took the order replica over 2 s, so it fetched a second one. See [the restart's phases](restart-time.md).
- **P6 also failed by a delay of 170 ms** at the kill in run 14. The check of run 12 was still running on the gateways'
  machine, at nice 19, and left it no idle time. That error of method may be the cause, but this was not shown. In run 12
  the same fault delayed a request by 28 ms.

Run 12 missed two gaps where run 8 had missed six. Its faults of one machine refused nothing, and delayed a request by at
most 344 ms. All 12 slots moved, and only the lossy machine's nodes were ejected for loss. In run 13, `degrade-all-links`
ejected nobody. During the final retries of runs 12 and 13, the slow machine's order replica was ejected for lag.

## Review of the changes from 467165f to 7f2ed1c

A model that wrote none of them found no safety defect, and compared each changed test with its earlier version.

| Change | Finding |
|---|---|
| `FileVerifier` | Any failed direct read deleted the file, which could have happened on all replicas at once. It now repeats the read through the page cache |
| `RejoinTest`, crash of a donor | It had stopped detecting the loss of completed files. An assertion restores that |
| `ViewChangeTest`, better voter | Another set-up, with the same assertions |
| `SingleFaultScenario`, loss tests, system tests | No existing assertion or limit changed |
| `GatewayDeliveryTest` | Its bound rose from 200 to 400 messages, as the shorter coalescing intends. It injects no fault |
| `FinalStateAudit` | Lost orders still fail, unless the day closes before the probe. No test shows that failure |

## Second review of the checker

A further model that wrote no product code closed three gaps before run 15. The checker had accepted:

- a dated request that was executed on another day;
- a replica that diverged and was rebuilt between two digest samples;
- a lossy machine of which only some nodes were ejected, as in run 13.

## Runs 15 to 22: 4-core servers and spares, MTU 1,500

Each pair ran both schedules in full and at the same time, on separate machines, with 8 cores for each set of gateways.
All pairs used the same eight servers; the last two had new gateway machines. The MTU was set on the tunnels' interfaces.
No answer, order, retry or digest was wrong, and memory was within its limits. No new random schedule was run.

| Run | Build | Schedule | Decisions | Final retries | Account states | Digests | Verdict |
|--:|---|---|--:|--:|--:|--:|---|
| 15 | A draft of fe61a06 | Short gaps | 33,151,750 | 1,813,752 | 712 | 14,380 | `fail` |
| 16 | | Random 2 | 32,649,984 | 1,784,785 | 624 | 9,972 | `fail` |
| 17 | aa7d9d6 with the changes of 2ace311 and d421d0b | Short gaps | 33,918,532 | 1,821,980 | 647 | 15,508 | `pass` |
| 18 | | Random 2 | 33,149,902 | 1,746,538 | 587 | 12,341 | `pass` |
| 19 | b09c7fc | Short gaps | 33,923,022 | 1,824,493 | 529 | 12,750 | **`fail`** |
| 20 | | Random 2 | 33,780,556 | 1,692,210 | 593 | 11,912 | **`fail`** |
| 21 | ee9b044 | Short gaps | 33,759,068 | 1,822,435 | 571 | 13,819 | **`fail`** |
| 22 | | Random 2 | 33,202,471 | 1,722,190 | 589 | 11,966 | **`fail`** |

Runs 19 and 20 followed a fix of P3, and runs 21 and 22 a fix of the end of day. Both pairs missed the same three
rejoins, so **the failure on 4 cores is not cleared**, although runs 17 and 18 passed. Nothing in the logs points to either
fix as the cause.

The table has the recoveries with the shortest gaps, in seconds. Misses are bold, and their times are from the logs.
The others include up to 1.4 s until the next status sample, which is also why a miss can be below the limit.

| Schedule | Fault | Permitted | Runs 15, 16 | Runs 17, 18 | Runs 19, 20 | Runs 21, 22 |
|---|---|--:|--:|--:|--:|--:|
| Short gaps | `kill-replicas` | 10 | 9.2 | 8.9 | 6.3 | 5.0 |
| | First `kill-machine` | 11 | 8.3 | 6.5 | 7.7 | 6.3 |
| | First `power-loss` | 11 | **13.6** | 7.3 | 8.5 | 8.1 |
| | `power-loss-all` | 11 | **11.0** | 10.3 | **11.4** | **11.3** |
| | Second `kill-machine` | 11 | **14.2** | 8.5 | 9.5 | 10.1 |
| Random 2 | `kill-machine` | 11 | 7.5 | 5.9 | 6.3 | 10.0 |
| | `power-loss` | 11 | **Over 11** | 10.2 | **10.3** | **10.2** |
| | `kill-replicas` | 9 | **8.0** | 6.4 | **11.7** | **9.9** |
| | `kill-other-machines` | 11 | 9.0 | 8.8 | 8.4 | 9.1 |
| | `power-loss-all` | 15 | 13.7 | 9.6 | 9.5 | 12.5 |

Only run 15's first miss cost requests: the next fault took the majority, and 156,454 were refused.

In runs 21 and 22, faults of one machine refused nothing and delayed a request by at most 167 ms, and the longest delay
under P6 was 38 ms. In run 19 the latter was 94 ms, with 83 ms before any fault. During the final retries of runs 17,
19 and 20, an order replica was ejected for lag.

### The three late rejoins, which are not fixed

| Fault | Where the time went in runs 19 to 22 |
|---|---|
| `power-loss-all` | The third order replica had loaded after 5.4 to 6.0 s, and then caught up for 5.5 to 5.9 s. Meanwhile its machine was partly idle and read 60 MB/s, so the likely cause is index lookups with a cold page cache |
| `power-loss` | The order replica started to fetch a new checkpoint after 3.2 to 4.1 s, and the transfer took 2.7 to 4.2 s. It was readmitted after the last status sample |
| `kill-replicas` | Order and risk replica were both late, on a machine without idle time. In run 20 the host stole 11 to 17% of its CPU time, which looked like the cause. But run 22 was late with at most 8% |

### A pause at the end of day

In run 19, `end-of-day` delayed requests by 560 ms and refused 3,038, without any fault. Two risk replicas were ejected for
silence. During a snapshot, `LongTable.clear` first copied all remaining rows on the polling thread, in all replicas at once.
That code was old, but checkpoints are now 5 s apart and a large snapshot takes 2 to 5 s.

The snapshot now takes over the table's memory instead. Clearing 7,000,000 rows during a snapshot took 612, 631 and
856 ms before that, and 15, 15 and 20 ms afterwards. In run 21 the close delayed a request by at most 38 ms, but whether a
snapshot was running is unknown.

### The delay of 170 ms in run 14

It did not recur in 16 kills and pauses of replicas. Run 14 also had delays of 130 and 154 ms, 2 and 4 s later.
A short run of 31e9db8 had ten allocating processes at nice 19 on the gateways' machine. After they exited, requests
were delayed by 130 to 430 ms every 2 to 3 s, without any fault, and so were pings. Without those processes the longest delay
was 50 ms. So such stalls arise outside the product, but their mechanism is unknown. The return of freed memory to the
host was a guess that a test did not support: freeing 6 GiB on an idle machine delayed no ping.

## Review of the changes from 31e9db8 to ee9b044

No changed fault test is less strict than before. A reading of the log's files, the view change, the verification of
stored files, slot replacement and rewind found no safety defect.

| Change | Finding |
|---|---|
| Replay from a risk replica's own older checkpoint | **The review wrongly accepted it.** It could not cause a wrong answer, but it could reload a miscomputed state, which P3 forbids. Simulator seed 508997 found that. Only checkpoints with an announced digest are loaded now |
| Compressed bulk responses | A draft kept the wire format's version, so an older sequencer would have parsed them as entries. The version is now 2 |
| Directory listings | `File.list` ends silently at a read error, so a slot table or manifest could have counted as absent. Fixed |
| `status` after replacements | In run 16 it reported a healthy node as down once. Its timeout included the search for the slot table. Fixed |
| Scratch accounts | Gateway requests for them are now rejected. An older log that has such requests, as from `replay`, no longer reproduces its digests. This was not tested |
| `CheckpointPolicyTest` | Its expected timeouts doubled with the product's. It injects no fault |
| A full disk during an index flush | The replica recovers, but logs and counts the cause as `corrupt_state`. Not changed |

Every fuzz target ran without a failure, in two to eight processes. The table counts inputs.

| Build, time | `stages` | `datagrams` | `messages` | `files` | `manifests` |
|---|--:|--:|--:|--:|--:|
| b09c7fc, 300 s | 32,316 | 23,677 | 1,845 | 3,708 | 112,443,895 |
| ee9b044, 150 s | 39,829 | 6,692 | 792 | 1,068 | 80,078,020 |

## The fixed schedule on the new data path: verdict `fail`

One run of `short-gaps.csv`, unchanged, at 75,000 requests/s. Three 4-core VMs and an 8-core gateway machine were linked by
tunnels with an MTU of 1,500; the servers lost 3 to 5% of their time to the host. The checker gained the rule for `ambiguous_day`.
The random schedule and the memory check were not run.

All 34,907,282 decisions, 613 account samples and 11,422 digests were right. A fault of one machine delayed a request by at most 332 ms,
except in the second row:

| Fault | Violation |
|---|---|
| `kill-machine`, both times | Not all nodes were active after 11 s |
| `pause-machine`, after the first of those | An order replica was still recovering: 43,149 refusals, and a delay of 1,052 ms |
| `power-loss-all` | Not all active after 11 s |
| `empty-disk` | Not all active after 24 s |

This is worse than the runs above, which refused nothing, although the VMs differ. On the same servers, one was then killed
repeatedly under `bench --rate 75000`, with the options in turn:

| Options of the restarted nodes | Seconds until 12 are active |
|---|---|
| Defaults | 14.0, 13.7, 13.5 |
| Compilers at nice 5, and start-up libraries compiled late | 16.1, 14.0 |
| C1 only | 8.6, 8.0 |

So the optimizing compiler, whose restriction on 4 cores was lifted for the sake of latency, costs about 5.5 s of each restart.
The guess that a lower priority would hide it was wrong. Not tried: keeping C2 off only until the node has caught up.

## Runs 23 to 27: a shorter rejoin

Both schedules, unchanged, ran while [the rejoin's phases](rejoin-overlap.md) and [its compilation](restart-compilation.md) were shortened.
Each run sent 37,500,000 rows at 75,000 requests/s. Servers and spares had 4 cores, and the MTU was 1,500. The memory check was not run.

| Run | Schedule | Commit | Verdict |
|--:|---|---|---|
| 23 | Fixed | 1a131c4d | `fail`: two late rejoins, and an [outdated rule](#mistakes-in-the-checker) of the checker. With the new rule, all answers were right |
| 24 | Random 2 | 487dceaa | `fail`: `kill-replicas` ended late, and delayed a request by 348 ms, which was not traced |
| 25 | Random 2 | 886fe6e3 | `fail`: `kill-replicas` ended late |
| 26 | Fixed | 49b297c1 | `pass` with the actual fault times, see below. One machine's fault delayed a request by at most 119 ms |
| 27 | Random 2 | 67d68adf | `pass`. One machine's fault delayed a request by at most 168 ms |

Seconds until all nodes were active, and in parentheses the gap before the next fault:

| Fault | Run 23 | Run 26 | Run 24 | Run 25 | Run 27 |
|---|--:|--:|--:|--:|--:|
| `kill-replicas` | 8.8 | 5.3 (10) | 9.2 | 9.5 | 7.1 (9) |
| `kill-machine` | 8.1, late | 5.0, 6.4 (11) | 8.1 | 8.8 | 6.6 (11) |
| `power-loss` | 8.8, 9.7 | 6.7 (11), 9.7 (17) | 10.1 | 8.4 | 9.8 (11) |
| `old-disk` | 15.0 | 8.5 (22) | 13.2 | 12.0 | 10.5 (20) |
| `empty-disk`; `corrupt-disk` if random | 16.9 | 11.4 (24) | 7.6 | 12.8 | 10.7 (24) |
| `kill-other-machines` | 11.3 | 6.8 (22) | 7.0 | 5.8 | 5.7 (11) |
| `power-loss-all` | Late | 6.9 (11) | 10.9 | 8.2 | 9.4 (15) |
| `power-loss-all-with-empty-disk` | 18.9 | 14.7 (29) | | | |

Equal restarts differ by up to 4 s, so the random schedule's margins do not predict that every run passes.

The fault files held the planned times, but a slow injection delays all later ones. In run 26, the call that injected `block-inbound`
returned an error after 10 s, although the machine was ejected for lag. That fault lasted 4.0 s longer, and so the rest of the schedule began 4.0 s late.
**With the planned times the verdict was `fail`:** five outages seemed to have decisions without a majority. The availability check was repeated with
the 4.0 s from the injector's log added, and passed. The other runs keep their planned times; their steps were up to 2 s late, which inflates their figures.

## The check of all interfaces

The check above sees only `replay`, and it passed while FIX, HTTP, the commands and the audit gave wrong answers.
`check_interfaces.py` records those. Its [README](../testing/verification/README.md#all-interfaces) lists the promises.

| Design | Verdict |
|---|---|
| Order the answers by sequence number, as `check.py` does | Not built. An OrderCancelReject, a mass cancel report and most queries have no sequence number, and after two closes no retry reveals an unknown outcome |
| Search for a linearization | Not built. Exponential in the unknown outcomes, of which a run has about 1,000 |
| Take the audit as the claimed order, and verify the claim | Chosen. The model must reproduce every row, every answer must have a row, and every row a sender. 6 s for 42,000 attempts |

The model follows the manual. The product's source was read for the output formats and for precedences that the manual omits,
such as `overflow` before `kill_switch`, so the model is not independent there. Findings 1 to 4 were already known from reading when run 1 showed them.

### Runs

One 8-core VM held all 24 nodes, the gateways and the clients, and was saturated during restarts. So no time bound is checked.

| Run | Seed | Commit | Seconds | Attempts | Verdict |
|--:|--:|---|--:|--:|---|
| 1 | 1 | 6d3764e9 | 203 | 42,074 | `fail`: findings 1 to 5 |
| 2 | 2 | 58fa76eb | 136 | | None: the workload sent a FIX cancel without a symbol |
| 3 | 3 | 24d53a3a | | | None: stopped, because it had the same defect |
| 4 | 2 | a57faa45 | 195 | 40,260 | `fail`: findings 5 to 7 |
| 5 | 3 | a57faa45 | 185 | 40,321 | `fail`: findings 5 to 9 |
| 6 | 4 | 4e7ee314 | 193 | 38,183 | `fail`: findings 5 and 8 |
| 7 | 5 | 4e7ee314 | 164 | 37,452 | `fail`: findings 5, 7 and 9 |
| 8 | 3 | af5e5f81 | 175 | 41,963 | `fail`: finding 9, and no accepted order after the restore |
| 9 | 2 | af5e5f81 | 186 | 39,794 | `fail`: the same |
| 10 | 5 | 9b6acc20 | 184 | 37,423 | `fail`: finding 9 |
| 11 | 3 | 6ee55753 | 167 | | `pass` |

From run 4 on, one day always closes while a clock is wrong. Runs 6 and 7 did not count finding 6 apart from 5.
Finding 9 appeared when runs 4 to 9 were checked again with a corrected model. That model also has a later rule for
retries with an assumed day, and rejects 8 more `replay` answers of run 5, whose build lacks the rule. They were not traced.

### Findings

| | Wrong answer | Cases in the first run that showed it | State |
|--:|---|--:|---|
| 1 | A fill with a used ID and another `order_day` passed as a retry | At least 2 | Fixed |
| 2 | Within 2 minutes of a close, a FIX resend with today's TransactTime got yesterday's decision | 6 | Fixed |
| 3 | A FIX report of a cancelled order with fills had CumQty 0 | 58 | Fixed |
| 4 | The status of an order that got `day_closed` was `not_found` | 34 | Fixed |
| 5 | A rejected order's late fills were reported on its day, and as 0 on the next | 10 | Fixed |
| 6 | A FIX `id_conflict` with a filled order of the previous day had CumQty 0, without `not stored` | 1 | Fixed |
| 7 | A FIX cancel that repeated an HTTP cancel was reported with its own, wrong, symbol | 1 | Fixed |
| 8 | An account query just after a close had the new day's state and the old day's number | 1 | Fixed |
| 9 | FIX reports no such order for yesterday's order, if a request of another type has its ID today | 2 | Changed after run 10; did not recur in run 11 |

Finding 1 makes the model diverge, so run 1 was checked again without that comparison to see the others.

### Mistakes in the checker

- A wrong reading after the last decision passed, because its window had no end. Three corruption tests showed that.
- The model had finding 9 itself, so it accepted the wrong FIX answers and rejected two right HTTP answers of run 7.
- Run 8 restored an engaged kill switch of the firm, so no order was accepted afterwards. The operator now releases it.
- Run 1 saw only 6 partially filled orders. Queries and cancels now prefer orders with fills, which gave 48.
- `decisions.py` needed Python 3.11, although the README says 3.10.
- `decisions.py` failed a fault schedule because it required `id_conflict` of an undated request that crossed the close,
  after the [rule](request-identity.md#undated-requests) had become `day_closed`. Neither answer has an effect, and the ID keeps its
  decision, so P2 holds. The checker now requires `id_conflict` before the close and `day_closed` after it.
- `record.py` dropped the sign of an assumed day, so it never sent the retry that the manual prescribes. It now sends that
  one and the dated one. The first alone can hide a recorded `day_closed`, which would make a later `id_conflict` look wrong.

## The whole check of e0dfd2c4: verdict `fail`

No answer, order, retry, digest or audit row was wrong. P5, P9 and P10 were violated, and none of that is fixed.

### Runs 28 to 33

Each schedule ran unchanged on three sets of VMs at once, as root: 4-core servers and spares, 8-core gateway machines, an MTU of 1,500,
and 37,500,000 rows at 75,000 requests/s. The fixed schedule's fault files include a delay of 0.9 s from the injector's log,
from `kill-other-machines` on. No new schedule was drawn.

| Run | Schedule | Decisions | Final retries | Longest delay from one machine's fault (ms) | `check.py` | Sequencers' peak, of 430 MiB |
|--:|---|--:|--:|--:|---|--:|
| 28 | Fixed | 34,037,987 | 2,099,437 | 152 | `pass` | **617** |
| 29 | Fixed | 34,031,911 | 2,088,040 | 106 | `pass` | **581** |
| 30 | Fixed | 33,874,135 | 2,121,063 | 163 | **`fail`**: P9 | **578** |
| 31 | Random 2 | 34,673,084 | 1,977,906 | 74 | `pass` | **547** |
| 32 | Random 2 | 34,372,289 | 2,143,098 | 338 | **`fail`**: P9 twice | **561** |
| 33 | Random 2 | 34,688,966 | 2,035,306 | **1,012** | **`fail`**: P9, P5 | **629** |

No fault of one machine refused a request, and no replica's fault delayed one by over 58 ms.

| Run | Fault | Violation | Cause |
|--:|---|---|---|
| 30 | Second `kill-machine` | Readmitted after 11.5 s of 11 | The risk replica loaded until 9.9 s. Its loader ran for 2.4 s and waited 4.2 s for a core, beside four nodes' compilers. Steal was 3%. Runs 28 and 29 took 9.5 and 8.2 s |
| 32 | `kill-other-machines` | Live after 11.1 s of 11 | `end-of-day` had been refused during the random kills, so all open orders remained. On the slower spare, the risk replica loaded until 8.6 s, and the order replica caught up for 6.0 s |
| 32 | `power-loss-all` | Live after 18.7 s of 15 | The same risk replica preloaded until 7.4 s. Its peers had resumed by then, so it fetched a newer checkpoint and loaded for another 5.5 s |
| 33 | `power-loss` | Not active after 11 s | The order replica had loaded after 6.2 s, and was still catching up on a saturated machine. Steal was 5% |
| 33 | `block-outbound` | A delay of 1,012 ms | The ejected sequencer had entered a view of its own while it could not send. **After the fault, both healthy peers followed it into that view**, which took 0.8 s to start at about 50% steal. It then gave the view up, because it was ejected |

**Memory.** Since 6e8dddf3, a sequencer's ring takes up to three times `ring_mib`, but the checker assumes one, as the manual of e0dfd2c4 did.
That and the audit's 8 MiB ring would raise the limit to 566 MiB, which four runs still exceed. The rest was not traced;
dedicated nodes now also [keep their heap and defer collections](heap-commits.md). The limit is unchanged.
All replicas stayed within theirs, the closest with 1,412 of 1,474 MiB.

### The other checks, which all passed

| Check | Extent |
|---|---|
| `check_interfaces.py` | Seeds 101 to 103, in 165, 158 and 156 s |
| Simulator | Seeds 9,000,000 to 9,019,999, which draw both profiles. From seed 9,100,000, 48 of each named scenario and 16 with small machines |
| Fuzzers | Five processes of 300 s each. Inputs: `stages` 101,449, `datagrams` 12,297, `messages` 1,085, `files` 942, `manifests` 224,059,587, `fix` 186,067, `http` 485,437, `fix-requests` 40,051, `http-requests` 203,279 |
| Upgrade | Below |

As an unprivileged user on one 8-core VM, 4346c72 set four controls, decided two trading days at 100,000 requests/s, and got SIGKILL under load.
The new code opened the directory, and all 6,200,000 rows were sent again. It kept the controls, 5,425,383 decisions, 29,344 conflicts and
5,454,732 audit rows. All decisions and all 60,000 accounts equalled the model's. After another SIGKILL, each of the 1,227,781 open orders could be cancelled.

Of two small rehearsals on an earlier commit, one passed. In the other, on an overloaded machine, nodes were unresponsive for 2 s and
1,076 of 1,409 cancels were refused. Eight busy loops did not reproduce that.

### Review of the changes from 2c99b977

A reading of the product's changes found no wrong answer, loss or leak. It did not cover the larger ring, which is older.

| Change | Finding |
|---|---|
| `HistoryChecker`, assumed days | The case of seed 730148 is real, but the exemption covered any reason. It now covers only `day_closed` |
| `OwnCore` | Without privileges, workers entered the idle class and could not leave it. Fixed |
| `ClusterSpec` | Most seeds dropped the sparse round interval. Fixed |
| `PrefetchGate` | It repeated `getMajorityMark`. Fixed |
| `GatewayStateTest`, `OverloadDetectorTest`, `OwnCoreTest` | They follow intended changes, and are as strict |

## On one machine

`run_schedule.py` ran the unchanged schedules at 75,000 requests/s, with the `shared` profile, which has no warm-up. All servers and the
gateways shared 8 cores, where the earlier runs had 20. A few processes that read files ran beside them. In run 34, a build
also ran during the last step.

| Run | Build | Schedule | Longest delay from one machine's fault (ms) | Violations | Sequencers' peak, of 430 MiB |
|--:|---|---|--:|---|--:|
| 34 | `5851d0f4` | Fixed | 314 | P6 in the first three steps; P8 twice; P9 after `power-loss-all` | **619** |
| 35 | `8b05683b` | Fixed | 249 | P6 in the first two steps; [P8](bugs/bug-lossy-machine-probes.md) twice; [P9](bugs/bug-slow-verification.md) six times | 339 |
| 36 | `e88ffcc3` | Fixed | About 1,200 | P5 at `empty-disk`; P6 three times; P8 twice; P9 after `power-loss-all` and both empty disks | 315 |
| 37 | `6024c7b5` | Random 2 | 685 | P6 twice; P8; P9 seven times; P5, with 103,012 refusals, because a machine lost power before another had rejoined | 307 |

No other fault of one machine refused a request, and runs 36 and 37 had no wrong answer. Run 37's second violation of P6 is the end of the
outage before it. The other delays that violate P6 also occur before the first fault, so their likely cause is the
cold code. Only the availability and the memory of runs 34 and 35 were checked, not their answers.

Three earlier trials of the injector, at 1,000 requests/s on a loaded machine, had right answers. The fixed schedule failed P6 and P9, with two
faults injected wrongly. Random schedule 2 missed a refill after a slow start, and a schedule of three faults passed.

## After the rewrite of the stages

The schedules, limits, load and seeds were unchanged, and every answer was right. The servers' 16 cores also ran builds and tests, at a load average of 20 to 70 in the first run and about 100 in the others.
**So these runs do not decide the time bounds.** In run 40, several nodes were silent for seconds without a fault, and in run 39 no sequencer could commit for 5 s. Starvation of cores and disk is the likely cause, and was not proved.

| Run | Build | Schedule and profile | Violations | Peaks in MiB: sequencer of 430, risk of 1,474 |
|--:|---|---|---|---|
| 38 | `6c66e8f6` | Fixed, `dedicated`, 4 cores each | P9 three times: twice the audit record's refill, once a risk replica's load | **440**, 1,226 |
| 39 | `781d5379` | Random 2, `shared` | P5 twice, P6 once, P9 twice. Some follow an outage that had not ended | 326, **1,979** |
| 40 | `997b2159` | Fixed, `dedicated`, 4 cores each | P5 and P6 once, P9 nine times | **451**, **1,533** |

Runs 38 and 39 led to the [faster refill, and to the end of a cold start's second load](rejoin-at-peak.md), which had caused the peak of run 39. An order's row grew from 80 to 96 bytes after run 38, and the check allows 90 with its index.
A `dedicated` sequencer keeps the 370 to 400 MiB that its warm-up reached.

## Features under load

The earlier checks knew neither the broker's rules nor splits, upgrades, rotations and switchovers, and ran at 75,000 requests/s. So a model that had
written none of the product wrote [`check_features.py`](../testing/verification/README.md#features) from the manual. `bench` sends the bulk and checks its own answers.
**The independent model checks only the 1,500 requests/s of its own clients,** and their retries: 130,000 to 220,000 audit rows a run. Python could not model all 400,000/s.

### The final runs, of `89f189ac`

Each ran once, at 400,000 requests/s. The four or seven machines shared 16 cores and one disk, with the `shared` profile and so without a warm-up.
Other checks overloaded the host's remaining cores, and until `outages` one of those 16. **These runs therefore judge the answers, and do not decide the time bounds.** The last two columns are those of `bench`.

| Scenario | Seed | Traffic | Requests | Result | Refused | Longest delay, ms |
|---|--:|---|--:|---|--:|--:|
| `split` | 21 | Standard | 30,000,000 | Pass | 0 | 466 |
| `upgrade` | 22 | Standard | 28,000,000 | Pass | 0 | 421 |
| `switchover` | 23 | Standard | 20,000,000 | Pass | 586,565 `overloaded` | Over 1,600 |
| `date` | 24 | Standard | 18,000,000 | Pass | 0 | 604 |
| `rotation` | 25 | Brokerage | 20,000,000 | **Fail: it outlasted its load.** Every answer was right | 571,201 `overloaded` | Over 1,200 |
| `outages` | 26 | Standard | 28,000,000 | Pass | 11,407,245 `unavailable`, with seven outages | Not measured |
| `failovers` | 27 | Brokerage | 22,000,000 | Pass | 0 | 672 |

Both faults of `rotation` fell into the load, but the kill of a gateway came in its last second. The scenario had been shortened from 60 to 50 s, and has its 60 s
again. It was not repeated. The refusals of `switchover` began before its first fault. Those of `rotation` were not traced; an earlier run had none.

| Other check of that commit | Result |
|---|---|
| `check_interfaces.py`, seeds 4101, 4102 and 4103 | All pass |
| `split` with brokerage traffic at 20,000/s and seed 5, which had crashed a gateway | Pass. Its check was cut off by a timeout, and run again on the same record |
| The data of 0.1.0, 0.2.0 and 0.3.0 | All pass |
| The backups of 0.2.0 and 0.3.0 | Both pass |

Each release decided three days of requests, and was killed under load with over 6,000 unanswered. The new build was killed in its first start. The
320,900 requests were then retried with their day number (exit code 2), an earlier date, the upgrade date and no date, and those of FIX as resends. No decided one was executed
again, and all 60,000 accounts equalled a model's, also after a further kill. That script needs the releases' builds, so it is not in the project.
For 0.1.0 and 0.2.0 it retries the first day only under an earlier date. An earlier run confirmed the README's known issue: under the upgrade date, all 40,100 requests of that day of 0.2.0 were executed again.

### Findings

| Build | Finding | End |
|---|---|---|
| `5c76bcc3` | After an outage, a FIX request overtook about 200 of its session's pending ones. A cancel could so precede its order | Fixed in `284ffa1a`. No later run has it, but it is a race, which only one of two earlier runs with an outage had |
| `d903d8c3` | [A drop copy crashed its gateway](bugs/bug-stale-client-offset.md) | Fixed in `d9bc2186`, by the tester |
| `5c76bcc3` | An undated retry of a request whose date was dropped is executed again | By design, since its key differs. The manual did not say so |
| `5c76bcc3` | The next date displaces the oldest only once it has started; a list of one page is not read at one instant; HTTP refuses `reject_subject` `unspecified` | Errors of the manual |

The model of the trading rules agreed with the product from its first run on.

### Earlier runs

| Build | Runs | Results |
|---|---|---|
| `5c76bcc3` | Six at 10,000/s, whose kills and pauses had no effect | The FIX order above, after a stall of 4 s that the shared disk probably caused. Otherwise mistakes of the checker |
| `5c76bcc3` | `outages` and `split` at 10,000/s | Right answers. Both outlasted their load on an overloaded host |
| `5c76bcc3` | `failovers` at 400,000/s, `--dedicated` | Pass, with 1,007,735 refusals and delays of 2.6 s. They began before the first fault, and the clients shared 4 cores |
| `5ce82654` | `outages`, `upgrade` and `rotation` at 5,000/s; `split` at 400,000/s; the three releases | `rotation` never retired the old keys, because the operator kept using one, as documented. The others pass; `split` had 271,707 refusals |
| `f78aed20` | `switchover` and `date` at 5,000/s; `switchover` at 400,000/s | Pass; the last had 93,126 refusals |
| `d903d8c3` | `split` and `failovers` at 20,000/s; `rotation` at 400,000/s | The crash in `split`. The others pass |
| `98034696` | `upgrade` at 400,000/s; `check_interfaces.py`, seed 4000 | Pass |

Four of those passes followed a correction of the checker, which then read the same record again.

### Mistakes in the checker

- It misread the PID files, and ignored the error, so its first kills and pauses did nothing. A fault that signals no process now fails the run.
- It required a row's time to be within 20 ms of its attempt. A busy leader had stamped a batch 24 ms before a request in it was sent. The check now uses sequence numbers: a
  decision must follow every one that was received before its attempt.
- It dropped the oldest date at the change of date. The product does so at the new date's first request, which may be one of `bench`. So the model now also accepts the first `day_expired` after the change as that moment.
- It expected an ExecutionReport where a rejected replace leaves its order filled. The documented report is an OrderCancelReject.
- It took a `gateway_rejection` row for a request, and a pending report's UUID for a position.
- Five scenarios were shortened by 5 to 15 s of load, to fit the final runs. They keep their faults, and still fail if one misses the load, as `rotation` then did.

A second model read the changes of the time, the date, the reject and the durations, and found none that hides a broken promise. The unit test plants 24 errors in a small record.
The first 23 were also planted in the record of the `--dedicated` run, before those changes, and each was reported as its kind.

## The fixed schedule on `89f189ac`

One run, with the documented commands and unchanged limits, timing, load and seed: `dedicated`, 4 cores per server, on 16 cores of the Xeon VM. Builds and tests kept its other cores at a load average of
up to 142. **`run_schedule.py`, `check.py` and `check_memory.py` all passed,** with 33,935,179 decisions, 558 account samples and 11,714 digests.
[Two changes](rejoin-at-peak.md#why-the-fixed-schedule-failed-on-time) preceded it, one of them in the emulation, and four runs of 70 s: the first two had stalls of over 100 ms, and the fourth exceeded the [memory limit](bugs/bug-sequencer-memory.md#the-longer-warm-up).

| | Measured | Limit |
|---|--:|--:|
| Longest delay where no pause is permitted | 23 ms | 100 ms |
| Longest delay from one machine's fault; from all links' | 52; 122 ms | 1 s |
| All active after `kill-machine`; `power-loss` | 5.6, 7.6; 5.9, 9.3 s | 11; 11, 17 s |
| After `empty-disk`; `old-disk`; `power-loss-all` | 10.6; 11.1; 6.4 s | 24; 22; 11 s |
| Latest step | 0.04 s | 1.5 s |
| Sequencers' peaks; the risk replicas' highest | 350, 356, 429; 1,363 MiB | 430; 1,474 MiB |

That build still had the [stale witnesses](bugs/bug-stale-witness-under-load.md), which this rate does not expose. The schedule was not repeated after their fix.
**The random schedule was not run,** because that bug took its time.
