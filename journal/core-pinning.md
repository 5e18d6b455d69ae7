# Pinning threads on 8 cores

## Problem

With 12 nodes and the load generator on 8 cores, the p99 at 400,000 requests/s is about 11 ms, against 1.5 to 3 on 32.
[Earlier attempts](idle-strategy.md) blamed bursts and CPU time. But about a third of the machine's time went into
spinning, while each polling thread spent 7 to 14% of its time in waits of over 0.5 ms for a core.

Eight slow requests were traced batch by batch. In most, two replicas of a stage, the leader or the generator made no
progress for 3 to 8 ms. A trace of context switches put those waits mostly behind other polling threads. Every core looks
busy to Linux, so it moves no waiting thread to one that only spins.

## Roofline

A relay with our topology and syncs has [a p99 of 2 ms](latency.md#roofline) on 8 cores.

## A warm cluster

A script changed affinity masks and scheduler settings every 2 s in one checked run per group of rows, on each of two VMs.
A cell is the median second's p50 / p99 in ms, of five to seven. Compare only within a group and a column.

| Scheduler | VM 1 | VM 2 |
|---|---|---|
| As built | 3.3 / 11.1 | 3.3 / 12.5 |
| All nodes in one scheduling group | 2.9 / 12.3 | 3.6 / 10.6 |
| Blocking | 4.3 / 9.7 | 4.8 / 11.5 |
| Blocking, with a yielding `SCHED_IDLE` loop per core | 3.3 / 10.8 | 3.3 / 12.8 |
| Blocking in `SCHED_FIFO`, with a busy loop per core | 5.2 / 13.0 | 4.8 / 19.5 |
| Time slices of 100 us | 4.4 / 10.7 | 3.3 / 10.8 |

No scheduler setting helped. In the next table, two polling threads share each of six cores, and bursts are pipelined.

| Layout | VM 1 | VM 2 |
|---|---|---|
| As built, unpinned | 1.6 / 6.1 | 2.4 / 8.7 |
| Background threads and the generator anywhere but on the disk's core | 2.0 / 9.1 | 2.6 / 11.4 |
| The generator has a core of its own | 1.3 / 6.2 | 1.8 / 8.4 |
| That, spinning for only 100 us, with slices of 300 us | 1.3 / 6.4 | 2.1 / 7.8 |
| Background threads on the cores of one chain | 1.3 / 5.2 | 1.8 / 9.3 |
| **All background threads on one core; one pair uses the disk's core** | 1.2 / 3.1 | 1.7 / 4.3 |

So pinning gains only if no background thread can reach a polling thread's core. The earlier attempts had missed that.

## Whole runs

The last layout was then built into the nodes. Its gain did not survive a cold start. Each figure is one run of 25 to 60 s.

| Version | p99 at 400,000/s, ms | Unpinned, on the same VMs | Other effects |
|---|---|---|---|
| Always pinned | Over 80% refused, in three runs | | Probably the compilers and index writers of 12 JVMs starved on the one core |
| Unpinned while that core is saturated | 10.3, 12.9, 15.9 | 12.3, 19.2 | Many seconds had 3 to 4 ms, but compilation and checkpoints set the p99 |
| That, tolerating one saturated second | 12.0 | 13.3 | p50 2.1 against 3.6 ms. At 700,000/s it refused 1 and 3%, and the unpinned build none |
| Unpinned at once, and compilers never pinned | 11.5, 13.1, 16.9 | 13.3, 12.6, 16.4 | No refusal at 700,000/s |

The last row omits pairs in which the host withheld 10 s or more of CPU time from either run.

## Choice

Nothing was pinned at first. The version that was safe at high rates gained nothing, and the one that gained refused requests.
Commit `e8a8660` has the former.

The wrong step was to choose a layout from median seconds of a warm cluster, when the target is the tail of a whole run.

Not tried: pinning only after the compilers have become idle, a longer warm-up in `up`, and writing index runs and
snapshots at different times in the three replicas. A layout that confines the compilers needs one of the first two.

## Pairs

[Own cores](own-core.md) later combined pinning with one session, idle-class workers and an idle-class spinner. That also works with two nodes per core.
`run-lan 3 2` at 100,000/s on an 8-core VM; the settings rotated every 3 s in one checked run, and a cell is the median of six seconds.

| Layout | p50 / p99, ms |
|---|---|
| As built: unpinned and blocking | 3.2 / 9.5 |
| One session, idle-class workers and spinners | 2.2 / 6.8 |
| That, with the sequencer on one core and the three stages on the other | 1.8 / 8.9 |
| That, with sequencer and risk on one core, order and reply on the other | 1.8 / 5.0 |
| **The same, with less pacing** | 1.8 / 3.2 |

The pairs are two stages apart, so a burst still passes consecutive stages in parallel. Built into the nodes, a cold run
with steps of 100,000, 250,000 and 400,000/s went from 5.8 / 16.4 to 2.1 / 7.5 ms (one run each, no refusal).

A warm-up, which such servers had skipped, took a run at 100,000/s from 1.11 / 5.6 to 0.95 / 4.1 ms, and its first second's p50 from 159 to 4 ms.

## The regression on 8 cores

After the [new data path](data-path.md), `benchmarks/run 400000 20` had a p99 of 14 to 43 ms instead of 11. Two VMs ran the experiments below, with Linux 7.3 and 6.18.
**The same build took 3.2 to 5.3 cores of user time, as the host's load changed within minutes and without steal.** So only rotations within a run compare well.

| Cause | Evidence | Change |
|---|---|---|
| More background work | Audit writers 0.7 cores, index writers and mergers 0.45, compilers 0.1 to 0.3. A spinning thread that has yielded waits behind them: each waited for a core 30 to 50% of the time | Pairs on six cores |
| Cold code | Twelve private pipelines reached only 10,000 to 15,000 requests each. Half of that time is interpretation and class loading | A new order replica also warms up its state machine alone |
| The first index run | It must be written within 2.6 s by cold code, or the order stage stops. That is in the sixth second, the first measured one | [A starved worker is promoted](overload.md#saturated-machines) |

Median seconds of a warm cluster at 400,000/s, in ms. Each group of rows is one run.

| Variant | p50 / p99 |
|---|---|
| Unpinned, spinning | 5.1 / 13.0 |
| Unpinned, blocking | 6.0 / 13.6 |
| A core per sequencer, and one per chain of stages | 5.8 / 18.2 |
| Pairs | 3.3 / 10.1 |
| | |
| Pairs | 3.2 / 10.9 |
| **Pairs with overlapping stages** | 2.5 / 8.1 |
| That, with copies deferred inside the machine | 3.2 / 11.6 |
| That, without spinners | 4.7 / 12.4 |
| That, with the compilers in the idle class | 2.7 / 21.9 |
| That, without waiting for a second copy. Not adopted: one wrong replica would taint its chain | 2.0 / 8.3 |
| | |
| **As built** | 2.7 / 8.5 |
| Workers at nice 10, and at nice 0 | 3.7 / 10.8, 4.2 / 10.2 |
| The generator alone on the disk's core | 2.6 / 6.6 |
| All polling threads in `SCHED_FIFO` | 2.2 / 7.3 |

Confining all background threads to one core again gave 2.7 / 6.1 for a few seconds, and then refused most requests: they need 1.5 cores.
Pausing between the spinners' yields, ending the flush's pacing earlier and warming up the generator gained nothing visible.
In the first five seconds of load the stage's warm-up looked better on a fast host, but on a slow one runs refused requests with and without it. Its gain is not established.

## Whole runs in turn

`benchmarks/run 400000 20` as root, alternating with the release, `4346c72`, and [Aeron Cluster](aeron-peer.md). Each cell lists the runs in order, in ms.

| VM | System | p50 | p99 | Worst second's p99 |
|---|---|---|---|---|
| Linux 6.18 | Pairs | 2.8, 2.4, 1.7 | 14.8, 12.1, 8.3 | 21, 21, 15 |
| | The release | 4.6, 3.1, 2.5 | 15.1, 11.4, 9.5 | 22, 16, 16 |
| | Aeron Cluster | 1.5, 1.3, 1.0 | 6.9, 4.7, 4.4 | 13, 12, 17 |
| Linux 7.3 | Pairs, an earlier build | 5.8, 3.6, 3.5 | **129**, 18.0, 20.8 | 267, 36, 32 |
| | The release | 5.5, 5.2, 3.8 | 19.1, 17.8, 14.1 | 27, 30, 21 |
| | Aeron Cluster | 1.7, 1.5, 1.5 | 7.5, 5.4, 5.8 | 15, 18, 13 |

So the p99 is back at the release's on one VM, and still above it on the other. It is 2 to 4 times Aeron's, apart from one run, and the requirement of 1 is missed.
[The remaining time](data-path.md#remaining-misses-hop-by-hop) is spent waiting for cores.

A new user is not root, so the workers stay in the normal class. Six further triples of 15 s ran as `nobody` on the same VMs.

| Build | p99 in ms, or the share of refused requests | Beside a simulator that fills all cores; one run |
|---|---|---|
| Pairs | 14.6, 8.0, 6.6, 20.7, 12.1, 25.7 | 23% |
| Unpinned and without a warm-up: `profile = "shared"` | 2.1%, 15.4, 24.0, 0.3%, 2.3%, 4.0% | 18% |
| The release | 11.4, 6.5, 12.2, 13.0, 19.2, 17.2 | 85 |

An earlier run of pairs refused 0.8% on a slow host. **At this rate, 8 cores have less headroom than with the release,** which refused nothing.
At 2,000/s beside eight busy loops, the maximum was 57 ms with pairs and 91 ms without, in one run each.

**Pairs may cost throughput on saturated servers.** On nine sets of separate 2-core VMs with 200 gateways, the median highest rate at a p99 of 200 ms was 170,000/s.
Unpinned and with the index writer at nice 0 it was 195,000/s, and with the release 220,000/s. Those two changes were not measured separately. Pairs stay for their latency.
