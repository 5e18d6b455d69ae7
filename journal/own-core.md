# A core for each node of a small server

## Problem

Three emulated servers of 4 cores had a p99 of 10 ms and more at 400,000 requests/s, with about 2.5 cores in use.
The [long cycles](long-cycles.md) were mostly waits for a core. All figures here are p50 / p99 in ms, without compression
and before the data path was restructured.

## The restricted compiler

One run of 10 s each, after 15 s of load. The host withheld the CPU seconds in brackets.

| Polling | C2 only for per-request code | C2 for all code |
|---|---|---|
| Blocking | 8.8, with refusals (32) | 3.3 / 10.3 (22) |
| Spinning and yielding | 3.5 / 13.6 (7) | 1.8 / 5.9 (1) |
| That, with the JVM's default inlining and traps | 2.6 / 11.2 (2) | 1.6 / 5.8 (0) |

The [restriction](restart-time.md#compiler-options) doubled the latency, and is gone. Spinning left run-queue waits of 5 to 14 ms
in every second: no core is free for the workers, and a thread that has yielded is not woken, so it preempts nobody.

## Scheduler settings

A script changed the settings of a blocking cluster every 3 s. A cell is the median of four seconds; each column is one run.

| Setting | A session per node | The same | One session | The same |
|---|---|---|---|---|
| As built | 3.8 / 10.0 | 2.5 / 5.2 | 2.7 / 8.0 | 2.3 / 5.7 |
| Workers in `SCHED_IDLE` | 4.6 / 11.7 | | 2.3 / 5.1 | |
| A yielding `SCHED_IDLE` loop per core | 2.3 / 6.9 | | 2.4 / 6.6 | |
| Both | 2.2 / 6.2 | | 2.0 / 4.7 | |
| Idle workers, and pinned polling threads | | 2.4 / 6.6 | | 2.0 / 5.2 |
| **All three** | 2.4 / 8.3 | 2.2 / 4.6 | 2.0 / 4.0 | 1.7 / 5.1 |
| That, with workers on their own node's core | 3.9 / 13.6 | 2.1 / 4.4 | 2.1 / 5.6 | 1.8 / 4.5 |

[Earlier attempts](idle-strategy.md) with the same settings had gained nothing. Each node had its own session then, and Linux
compares scheduling classes only within a session's group.

## Result

Built into the nodes, over seconds 2 to 16 of one run each: the median second went from 1.9 / 5.1 to 1.3 / 3.2.

The price is that a loaded server looks fully used, and that another program in the nodes' session can starve their workers.

## Restarts

The first version pinned and demoted at the start. After a restart under load, one checkpoint took 4.8 s instead of 0.1, probably because
the compilers of four JVMs left no idle time. A node now claims its core after its warm-up, or after 10 s of service.

## A failure: demoting the compilers

Run-queue waits of 4 to 14 ms remained, and C2 still took 0.05 to 0.08 cores. So warm nodes moved their compiler and collector threads to the idle class too.
In the one run, two reply replicas computed for 356 and 289 ms in its first second, probably spinning on a lock that a preempted compiler held.
The number of run-queue waits did not fall (1,609, against 1,402 without it). It was removed.

Those two runs had a p99 of 9.0 and 7.5 ms, on a host with a slow disk: about 150 log writes per second and sequencer took over 1 ms.
The reply replica on the core that takes the disk's interrupts waited for that core most often.

## The disk's core

With [tracing](slow-seconds.md), a third of the slow log writes had C2 on the core that completes them. Workers avoided that core only on machines with spinning threads.
Now every thread but the pinned ones avoids it. Slow writes fell from 262 to 89 per 20 s, in one run each; only the first included the first 8 s of load.

On some VMs the avoidance had never worked. One configuration interrupt had made a second core look like the disk's, and too few cores remained.

A spinner on that core takes a bare synchronous write from a median of 207 and 221 us to 175 and 174.

## Free cores

With free cores, polling threads spin and yield. Even on 32 cores, a compiler thread took a polling thread's core 28 times in 20 s, for up to 6 ms.
On a server each polling thread is now pinned, and all other threads use the remaining cores. A run of 20 s on three 8-core servers had one run-queue wait; it has no paired baseline.

## A failure: real-time priority

`SCHED_FIFO` removed the run-queue waits. A thread left that class after 10 ms without idle time. One run of 20 s per row, on three 4-core servers:

| Variant | From second | p50 / p99, ms | `run_queue` delays | `disk` delays |
|---|--:|---|--:|--:|
| Normal class | 0 | 1.54 / 5.3 | 710 | 262 |
| All polling threads | 0 | 1.98 / 7.3 | 32 | 5,258 |
| Except on the disk's core, twice | 0 | 1.77 / 4.8, 1.70 / 5.1 | 18, 22 | 880, 1,068 |
| And no spinner there | 0 | 1.58 / 5.9 | 80 | 1,686 |
| The same | 8 | 1.51 / 3.9 | 73 | 1,687 |
| A spinner there that sleeps every 80 us | 8 | 1.70 / 6.0 | 21 | 2,005 |
| **Normal class, and no background thread on the disk's core** | 8 | 1.39 / 2.3 | 256 | 89 |

The wrong guess was that the spinner delayed the kernel's threads: the writes stalled just as long while that core was idle. The cause is unknown. Perhaps a polling thread
preempts a worker inside the block layer. In one run a reply replica also ran inside the JVM for 489 ms. On separate VMs, three pairs of runs showed no gain: 37, 17 and 32 ms
against 19, 22 and 23. It was removed, because no user would want it.

## Throttled machines

On separate 4-core VMs, all cores stopped together for 12 to 22 ms, at multiples of 100 ms. The host apparently charges its own work for a VM to a quota of four cores, which the
spinners exhaust. `StealMonitor` suspends spinning for 10 minutes after 1.5 s with over 2% of steal. The warm-up usually triggers that before any load.

The periodic stops then vanished from the trace, and the steal per run fell from 11-12 s to 2-3 s. Those two runs had 400,000 and 300,000 requests/s, so their latencies do not compare.

## Exclusive cores

On 4-core servers, polling threads still waited 3 to 10 ms behind compilers and workers. The kernels tick at 250 Hz, and a thread that has got a core keeps it until
the next tick unless another *wakes up* and is entitled to preempt it. A spinner never wakes up, and a thread that has used over its share is not entitled. So
priorities cannot protect a busy polling thread; only a core without other threads can. Four nodes need a fifth core for that, so one must share.

A script changed the layout every second in one checked run per table, on `run-lan 3 4` at 400,000/s with a socket per gateway. Each row has about five seconds, in ms.

| With the old stages; CPU wait on the host 0.1 s | p50 | p99 | p99.9 |
|---|--:|--:|--:|
| As before: a core each, blocking, workers in the idle class | 1.81 | 4.1 | 9.3 |
| That, with polling threads at nice -20 | 1.73 | 5.4 | 9.6 |
| That, with a slice of 100 us, and other threads at nice 10 instead | 1.66 | 4.1 | 8.7 |
| A core each, spinning | 1.62 | 6.9 | 9.4 |
| A background core; order and risk spin on one | 1.59 | 4.1 | 5.0 |

| With the new stages and a background core; 0.1 s | p50 | p99 | p99.9 |
|---|--:|--:|--:|
| Order and risk spin on one core | 1.20 | 3.0 | 8.7 |
| **Order and risk block on one core** | 1.24 | 2.6 | 3.3 |
| Risk and reply spin on one core | 1.35 | 4.3 | 5.6 |
| Risk blocks on the background core, with a short slice | 1.61 | 8.5 | 13.8 |
| That, with workers at nice 10 and compilers at 19 | 1.30 | 2.7 | 4.2 |
| That, with workers in the idle class instead | 1.30 | 3.1 | 7.4 |

The pair of order and risk has the best tail, but those two stages limit the rate: offered 1,800,000/s, it decided 1,100,000/s. So the risk replica was put on the
background core instead, which decided 1,400,000/s. **That was wrong:** the table is of a warm cluster. From the first second, on a slow host, one run had a p50 of 4.3 and
a p99 of 91 ms. Probably the cold risk replica took the core from the compilers that would have made it fast.

The pair is back. Any worker or paired thread that waits for its core over 35% of the time may use all cores for 2 s, which needs no privilege. The same code
reserves the cores of larger servers.

Whole runs of 20 s from the first second, each on a new cluster, in turn; CPU wait on the host at most 1.1 s. The last column is one run, offered 1,800,000/s for 4 s.

| Layout | p50, ms | p99 | Worst second's p99 | Decided per second |
|---|---|---|---|--:|
| **A background core, and a pair** | 1.45, 1.07 | 3.0, 2.2 | 4.3, 4.4 | 1,270,000 |
| A core each and idle-class workers, with a slice of 100 us | 1.59, 1.26 | 4.5, 2.8 | 8.0, 6.9 | 1,750,000 |

That is a real trade, and the main job is the latency at 400,000/s. `-Dorderpipe.avoidsCorePairs=true` selects the second layout, without the short slice.
Promoting the pair recovers little of the rate, probably because the two other polling threads keep spinning. Switching all four nodes together was not built.

A worker that started after the claim was never guarded: it was registered under the thread ID 0.

## Contended hosts

`StealMonitor` had applied only where spinning fills all cores, and compared the steal with the time of all cores, idle ones included. It now stops every spinner,
the disk's and the generator's too, at 3% of the used time. On `run-lan 3 8` at about that level (CPU wait on the host 26 s in 87), alternating seconds had a p50 / p99
of 1.76 / 5.5 ms with spinning and 2.00 / 4.2 without. A suspension starts at 10 s, so that one noisy moment does not cost ten minutes.

On a host that withheld 14 cores, neither choice mattered: both refused a quarter of 400,000/s.

The JVM rounds a quota of 3.5 cores up, so on four cores it looked like none. `CpuQuota` reads the control groups.

## Sharing the cores at saturation

The switch is gone. Profiles at saturation showed why promotion had recovered so little: a quarter of the machine was idle, or spinning. The sequencer and the reply
replica kept spinning, so the kernel saw no idle core, and the order replica, which needs more than a quarter of the machine, had to share its own.

One run each on a Xeon with other work beside it, `run-lan 3 4`, offered 2,000,000/s for 8 s, before the risk stage had a broker's rules:

| When threads starve | Decided per second |
|---|--:|
| As before: the pair and the workers may use three cores; 30 minutes later | 1,120,000 |
| All threads may use all cores, from a wait of 35% | 1,170,000 |
| The order replica keeps its core, and all others share three, from a wait of 35% | 1,380,000 |
| The same from 15%, which also stopped the reply replica's spinning | 1,490,000 |

**The last row was wrong as a default.** In a cold cluster at 400,000/s, a promoted worker made the sequencer wait for 15%. It then moved, waited behind the compilers
on the background core, and so stayed promoted: the p99 was 23 and 21 ms, against 11 for the old layout in between, all disturbed by builds.

The next version left the sequencer and the reply replica pinned, and only stopped their spinning. That was harmless at 400,000/s, but at 1,210,000/s nearly a core was still idle:
the workers waited for only 15% each, so they stayed on the background core with the risk replica, and the reply replica went on spinning. No thread's own wait tells a
saturated machine from a busy compiler.

**The rate does,** and all four nodes see the same one. From 700,000 requests/s on, every thread but the order replica's is promoted, until 2 s after the last such sample of 0.2 s.
On a machine that saturates below that rate, the risk replica and the workers are still promoted by their waits. A promoted sequencer also omits the audit record's compression,
which took 150 of a saturated machine's 2,650 ns per request, and stores 34 instead of 24 bytes meanwhile.

In one run each on that Xeon, with a broker's rules and offered 1,700,000/s, promotion by the rate decided 1,310,000/s, and the version before it 1,160,000/s.
