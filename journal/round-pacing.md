# The pace of the rounds

## Problem

A round is the batches of one log write. Whatever its size, it costs three synchronous writes, over
30 datagrams between nodes and a wake-up of every node: about 1 ms of CPU time in all. With rounds
clocked only by the disk, 80,000 requests/s took 4.8 of 8 cores, and 1,600/s took over half of every
core that carried four nodes.

With a cost `c` per round and an interval `T`, rounds alone load a core to `c/T`. A request waits
`T/2` for its round, and queues for a time proportional to `c/(T-c)`. The sum is steep near `T = c`
and flat from 2c to 4c. So the interval need not be exact, but it must follow the machine.

## Method

One warm cluster ran under constant load, with every answer checked, while temporary switches changed
the policy every 2 s in rotation. The first second after each change was dropped. A cell is the median
of the remaining seconds, whose p50 often spans a factor of two. CPU time is far steadier. The tables
are from different builds, so compare within one only.

The adaptive policy sets the interval to a factor times the *delay*: the average age of the oldest
batch that a reply replica has not applied when it reports. That needs no new message, and is zero for
an empty pipeline. A window of rounds in flight would need a report per round, and was not built.

## 12 nodes on 8 cores

Blocking threads, early stages, 3 seconds per cell (p50 ms / cores):

| Policy | 80,000/s | 400,000/s |
|---|---|---|
| Clocked by the disk | 1.7 / 4.8 | 7.9 / 6.4 |
| Fixed 1 ms | 2.1 / 3.5 | 6.4 / 5.8 |
| Factor 0.3 | 1.9 / 4.8 | 7.7 / 5.9 |
| Factor 0.6 | 1.7 / 4.7 | 9.3 / 5.8 |
| Factor 1 | 2.0 / 4.7 | 8.7 / 6.0 |

Spinning threads, faster stages, 400,000/s (p50 / p99 ms):

| Policy | Run 1, 6 seconds | Run 2, 10 seconds |
|---|---|---|
| Clocked by the disk | 2.6 / 11.7 | 3.2 / 14.7 |
| The same with `pipelineDepth` 2 | 2.4 / 10.2 | |
| Fixed 0.6 ms | | 2.1 / 13.2 |
| **Factor 0.56** | 2.3 / 11.3 | 2.3 / 14.2 |
| Factor 1.2 | 3.1 / 7.9 | 2.7 / 13.3 |

Blocking threads, a later build on a busy host, 400,000/s, 6 seconds per row:

| Policy | p50 / p99 ms | Cores | Rounds/s |
|---|---|--:|--:|
| Clocked by the disk | 5.4 / 13.9 | 5.0 | 820 |
| Fixed 1 ms | 4.9 / 12.9 | 4.5 | 700 |
| **Factor 0.56** | 5.3 / 13.6 | 4.7 | 600 |
| Factor 1.2 | 5.7 / 17.3 | 4.4 | 410 |

## Four nodes on each of three cores

Chains pinned with `taskset`, 1,472-byte datagrams, loopback, 3 seconds per cell. Cores include the
load generator (p50 ms / cores):

| Policy | 1,600/s | 25,000/s |
|---|---|---|
| Clocked by the disk | 1.0 / 2.3 | 1.4 / 3.4 |
| Fixed 2 ms (another run, 2 seconds) | 2.0 / 1.3 | 2.5 / 2.1 |
| Factor 1 | 1.1 / 2.3 | 2.3 / 3.2 |
| **Factor 4** | 1.5 / 1.7 | 1.6 / 2.6 |
| Factor 9 | 1.8 / 1.4 | 3.7 / 2.8 |

## Choice

A fixed interval does slightly better than the adaptive one on the machine for which it was chosen, but no
value suits every machine. The wrong guess was that one factor would. A core with four nodes shows
little delay until it is nearly saturated, because they run one after the other anyway. So the factor
is `(nodes per core)² / 4`, at most 4: 0.04 for one partition on 32 cores, where the disk remains the
clock, 0.56 on 8 cores, and 4 for four nodes on a core. It uses the leader's machine only.

Pacing buys CPU time. It does not shorten the tail, which comes from bursts and background threads.

## What gained nothing

| Tried | p50 ms with it | Without it |
|---|---|---|
| The leader does not poll its socket while it waits for the next round | 1.8, 6.9, 1.6, 1.7, 2.2, 2.9 | 1.7, 9.3, 1.6, 1.8, 2.2, 2.8 |
| Batches of 12,000 bytes that the stages emit separately | 2.4 (p99 13.3) | 2.3 (p99 14.2) |
| Sequencers pinned to two cores of their own | 2.0 (p99 11.1) | 2.3 (p99 11.3) |
| Sequencers pinned to the core of the disk's interrupt | 3.7, and one stall with refusals that was not analysed | 2.3 |

The first row saved up to 0.3 of 5 cores, but only while threads block.

## One controller

The choice above no longer holds. Six classes adapted batches or their timing, and the factor depended on the core count.
`BatchController` replaces `RoundPacer`, `PendingRound` and `CongestionDetector`, with one rule for every machine.

The factor had to vary because the *delay* included the log write, which pacing cannot shorten: a factor that suits
one core would have delayed a dedicated server by several writes. The delay now counts from the commit. If the stages take `D`
for a round, reports see an average age of `D²/2T`, so a factor of 2 settles at `T = D`.

Options rotated every 3 s in one checked run per column, on 8-core VMs. A cell is the median second's p50 / p99 in ms, of six to eight.

| Policy | `run-lan 3 1`, 25,000/s | 12 pinned nodes on 8 cores, 200,000/s |
|---|---|---|
| Clocked by the disk | | 1.45 / 5.6 |
| **Factor 2** | 2.37 / 7.4 | 1.46 / 5.6 |
| Factor 4 | 2.37 / 7.0 | 1.73 / 7.2 |
| Factor 8 | 3.26 / 6.5 | |
| Fixed 2 ms, and gateways send every 1 ms | 3.73 / 7.0 | |

With `--small-machines`, the longest delays of 32 seeds fell into the ranges from 100, 200, 300 and 400 ms as 13, 15, 3 and 1 before,
and as 15, 12, 4 and 1 after.

`T = D` has no fixed point once the three stages together need more than one core, so rounds grew to their limit. With 12 pinned nodes on 8 cores at 400,000/s,
limits of 64, 24 and 12 KB gave 2.7 / 9.2, 2.4 / 6.7 and 2.2 / 6.9 ms, and no pacing 2.4 / 9.1. On `run-lan 3 1` at 60,000/s, 64 and 16 KB gave 6.5 / 14.4 and 7.0 / 14.5. The limit is 16 KiB.

The simulator missed a regression. `T = D` keeps a core that carries all stages fully busy at any rate. On 81 one-core VMs at 1,555/s per partition, rounds rose from
100 to 200-600 per second, the cores from 63% to over 90% busy, and leaders handed over as slow. So on such machines a round under 2 KiB waits 10 ms.

Loss needs other responses than a lack of CPU time, and only the log sees it. `LossLimit` replaces `CongestionWindow` and `EntrySizeLimit`.
The first column is `run-lan 3 2` with 100 Mbit/s and a 256 KB queue per server, offered 130,000/s: one run of 10 s each.
The others are means of six simulated runs of 5 s, offered 30,000/s. At 1 and 5% loss all rows decided over 29,000/s.

| Limit on uncommitted entries; decisions/s | Full link | 10% loss | 20% loss |
|---|--:|--:|--:|
| Additive increase, multiplicative decrease | 56,000 | 12,100 | 2,500 |
| None | 48,000 | 9,400 | 2,100 |
| Always 16, which would limit distant sequencers | 60,000 | | |
| 32 while entries are small | 46,000 | 9,100 | 1,900 |
| 16 for 0.5 s after both followers lost one; a later build | 43,000 | | |

| **16 for 5 s after both followers lost one** | 56,000 | 10,300 | 2,300 |

The wrong guess was that one trigger would do for both responses: a full link loses entries, but rarely four repairs in a row.
The runs at 10% range from 6,000 to 17,000/s, so that column cannot separate the first row from the last.
The first version took the followers' copying of a new leader's initial log for loss, and refused requests in 3 of 10 handovers.


Two rules remain outside the controller, because they run in other processes and need no signal of their own. A gateway
sends eight times per round trip; a fixed 400 us changed nothing (1.15 / 4.5 against 1.15 / 4.4 ms on `run-lan 3 2`).
A stage emits a third of its backlog at a time. Links no longer estimate the round interval, and use their last gap.

## Two writes in flight

Half of the median passed before the order stage. The rule `T = D` also paced servers with a core per node, where the stages overlap and no core is short.
One checked run on `run-lan 3 8` at 400,000/s with a socket per gateway and the old stages; options rotated every second, about five seconds per row. CPU wait on the host 5.8 s.

| Policy | Rounds/s | p50, ms | Median second's p99 | Stamp to the second write's start, us |
|---|--:|--:|--:|--:|
| `T = D`, one write in flight | 1,518 | 1.57 | 4.2 | 126 |
| No pacing | 2,931 | 1.33 | 2.8 | 120 |
| That, and the leader sends before it submits its own write | 2,552 | 1.36 | 3.4 | 87 |
| That, and the generator has no tick | 2,432 | 1.35 | 2.8 | 93 |
| That, with 16 datagrams per round trip from each gateway instead of 8 | 2,366 | 1.46 | 2.9 | 80 |
| With 4 | 2,841 | 1.30 | 3.2 | 78 |
| Two writes in flight, rounds at least 150 us apart | 3,406 | 1.27 | 2.6 | 73 |

So pacing cost 0.24 ms, and the second write gains about 0.08, which two later rotations on noisy hosts could not confirm. The gateways' coalescing and the tick are unchanged.
Only the delay beyond 0.3 ms now paces, which keeps one rule for all machines, and rounds are at least 200 us apart. On `run-lan 3 2` and `3 1`, on a busy machine, one
and two writes in flight had a p50 of 4.2 and 5.0 ms, and of 4.5 and 4.2. The cost is a third of the disk's bytes in padding, and 22,000 operations per second on the shared disk.

A C probe of the disk, with spinning writers of 16 KiB, gave these p50 / p99 in us for the second-fastest of three, in two runs:

| Method | Run 1 | Run 2 |
|---|---|---|
| **io_uring, `O_DSYNC`** | 214 / 350 | 183 / 330 |
| The same with 4 KiB, and with 64 KiB | 213 / 367, 232 / 391 | 198 / 347, 244 / 418 |
| Linux AIO | 214 / 343 | 209 / 351 |
| A blocking `pwrite` | 305 / 481 | 279 / 456 |
| A write, and then `fdatasync` | 254 / 400 | 239 / 407 |

So neither another interface nor shorter frames would shorten a write. Pausing between a spinner's polls, for the sake of a sibling hardware thread, gained nothing either.

## The design at that time

### Rounds

A *round* is the batches of one write. Each round costs every node CPU time whatever its size, so the
leader's `BatchController` keeps a minimum interval between rounds, which `sequencer_round_interval_nanoseconds` shows:

    interval = 2 × (delay - 0.3 ms), from 0.2 to 10 ms

`delay` is the average age of the oldest committed batch that the median reply replica has not applied. With a core per node,
the interval normally stays at its minimum, and the two writes in flight set the pace.
While a node that was silent catches up, for at most 15 s, the interval is at least 3 ms.
A round waits only for the minimum if:

- 16 KiB of requests are queued, or half of one session's credit;
- its request comes from the only active client, which has all its earlier answers.

With a core per node or pinned pair, a stage emits after a third of its backlog, from 128 to 2,048 requests, so that the
stages work on a burst in parallel.

### Machines with more than two nodes per core

In a cluster of several machines, a sequencer on such a machine leaves processor time for a failover:

| | Normally | On such a machine |
|---|--:|--:|
| Status interval under load | 5 ms | 20 ms |
| Lateness at which a follower connects to the leader | 4 ms | 16 ms |
| Round interval at the start of a view | 0 | 30 ms |
| Datagrams read per cycle, also by stage replicas | 64 | 256 |
| Shortest round interval, also for 16 KiB | 0.2 ms | 1.5 ms per node and core, at most 15 ms |
| Timers and redundant datagrams [wait for the next round](fixed-costs.md) | No | Yes |
| Longest round interval | 10 ms | 40 ms |
| Most [loss probes](failure-detection.md#ejection) per second | 1,600 | 400 |
| An ejected or lossy leader hands over to a member that is warming up | Yes | No |
