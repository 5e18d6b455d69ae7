# The data path on three small servers

## Problem

On three emulated servers of 4 cores at an MTU of 1,500, commit `4346c72` had a p99 of 12 to 17 ms at 400,000 requests/s. The target is 3 ms.

All runs: `benchmarks/run-lan 3 4` on 32-core AMD EPYC VMs with one disk, `bench --threads 5`, every answer checked.

## Profile of `4346c72`

One run of 14 s per row. Hops are mean microseconds since the stamp, on the leader's machine (`benchmarks/hops`).

| Variant | Rounds/s | Leader's thread, cores | Order receives | Order sends | Risk sends | Reply sends | p50 ms | p99 ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Defaults | 578 | 0.95 | 2,550 | 3,718 | 4,386 | 4,977 | 6.0 | 17.0 |
| Data on tmpfs | 672 | 0.98 | 2,194 | 3,090 | 3,344 | 3,803 | 6.3 | 19.6 |
| No compression | 1,212 | 0.91 | 1,276 | 1,758 | 2,141 | 2,444 | 2.7 | 6.0 |
| No compression, MTU 9,000 | 1,852 | 0.94 | 826 | 1,062 | 1,251 | 1,495 | 1.9 | 4.2 |
| No compression, spinning | 2,262 | 0.99 | 2,621 | 2,932 | 1,087 | 1,591 | 1.5 | 4.7 |

In the last row, that machine's order replica stalled and the others answered. Zstandard took 45% of the leader's thread and 19% of the order
replica's. So the bottleneck was the leader's processor time, and not the disk or the serial hop that had been suspected.

## Roofline

| Term | Microseconds |
|---|--:|
| Coalescing at the gateway, and one datagram to the leader | 100 |
| Half a write in progress and one's own, at 240 to 400 each | 360 to 600 |
| Two packets among the sequencers, three on the chain and one reply, at about 30 with the wake-up | 180 |
| 100 to 150 requests through three stages, at 0.8 each | 100 |
| Median | 750 to 1,000 |

## Changes

1. **Compression off.** Change 2 saves about as many bytes on the leader's machine as compression did.
2. **One body per order replica.** The other sequencers send only marks.
3. **Each machine's chain runs through.** Copies for other machines wait up to 2 ms.
4. **Packets.** A batch holds 12,000 bytes instead of 1,296, and the transport signs up to 25,000 bytes before it splits them.

Runs of 10 s after 8 s of warm-up, with pinned threads and shared gateway sockets, before nodes warmed themselves up. Each row includes those above it.

| Variant | p50 / p99 / worst second's p99 in ms, on a quiet host | Runs while the host withheld CPU time |
|---|---|---|
| 1 | 1.27 / 3.6 / 5.8 | Two, which refused 15% and 0.3% |
| 4, and no standby reply replica | 1.05 / 2.3 / 4.5 | Two, which refused 43% and 1% |
| 2 | 1.04 / 2.3 / 4.9 and 1.14 / 4.4 / 7.5 | One, which refused 44% |
| 3 | 1.06 / 2.7 / 4.3 and 1.18 / 2.7 / 4.3 | One, which refused 46% |
| Overlapping stages, two generator threads | 0.95 / 2.9 / 5.7 | |
| Overlapping stages, data on tmpfs | 0.62 / 3.2 / 5.5 | |

**Changes 2 and 3 gained nothing measurable here,** although they were expected to gain most. The emulated switch has no wire delay, and passes a
burst as one buffer, so a further copy costs one system call. They stay for what the emulation omits: a sequencer sends the log to the order stage
once instead of three times, and no answer waits for a network hop between the stages. The median is at the roofline, and tmpfs does not shorten the tail.

## Other layouts and faults

Single runs of 10 to 16 s at 400,000/s, with the audit record and the nodes' own warm-up, on two VMs.

| Layout | p50 / p99 / worst second's p99 in ms | Remark |
|---|---|---|
| 3 servers of 4 cores | 1.46 / 3.7 / 6.4 | |
| The same, a follower's machine paused after about 4 s | 1.08 / 2.8 / 4.8 | No second stands out |
| The same, that machine killed | 1.32 / 7.4 / 12.5 | The worst second preceded the kill; the last six had 2.4 to 4.6 |
| The same again | 2.48 / 51 / 70 | The host withheld CPU time; the last seven seconds had 2.6 to 6.1 |
| 3 servers of 8 cores | 0.84 / 1.8 / 2.9 | |
| 12 servers of 2 cores | 1.33 / 4.9 / 7.2 | While `benchmarks/hops` ran |
| The same with 4 partitions | 2.53 / 19.9 / 29.5 | The host withheld CPU time |
| One machine of 8 cores, overlapping stages | 2.77 / 12.3 / 19.2 | |
| **The same without overlap** | 2.76 / 8.6 / 16.3 | |
| With overlap, and copies deferred inside the machine | 2.24 / 8.3 / 15.7 | Not adopted: only copies for another machine may be deferred |

The aim was one set of batching rules for all machines. The batch size is now the same everywhere, but overlapping stages
lost on shared cores, [as before](latency.md), so the profile still selects that.

Offered 2,500,000/s on one 32-core machine, a partition decided 1,830,000/s. The flow window holds about 32,000 requests and the reply stage
reported every 10 ms, which predicts such a limit, so replicas now also report after 4,096 records. The one run after that had a contended host and refused 59%.

## Confirmation without marks at the gateway

The first design sent six marks with each reply, for the gateway to merge. Marks must then be bound to the state that produced a run, or a
rebuilt replica's marks confirm its earlier wrong reply, and they must be sent again when they advance.

Instead, a reply replica answers once the replicas *of its own slot*, or two replicas, have computed the batch. Two slots never share a
replica, so two equal replies prove two computations per stage, whatever the placement. The gateway's rule stayed as it was, apart from the chained digest
and the epoch. The price: a replica that miscomputes now taints the rest of its chain. Where no copy is deferred, receivers therefore still wait for two.

A standby reply replica would have made every answer wait for two particular machines, so it is gone.

## Planted bugs

| Bug | Caught by |
|---|---|
| Every replica takes slot 1 as its own | 10 of 30 seeds: `ConfirmationChecker` in nine, a wrong decision in one |
| Copies are deferred by 200 ms | None of 6 seeds of `BrokenChainsScenario`, because the next round or heartbeat sends them. `DeferredCopyTest` |
| A run's digest omits the earlier stages | None of 30 seeds: the simulator's miscomputations also change a decision. A test in `ReplyStateMachineTest` was added for it |

## Failures

- The assembler first kept four incomplete packets per sender. With 60 ms of jitter at 400,000/s every packet was evicted before its last
  fragment, and nothing committed. 470 simulator seeds had passed, because their rates are too low.
- Large entries cost throughput under heavy loss on all links. `EntrySizeLimit` returns to entries of one datagram once repairs fail repeatedly.
  The table has the decisions in 3 s of one simulated run each, with 30,000 requests/s offered, 0.5 to 1 ms of delay and writes of 2 to 4 ms.
  At 20%, the entries that were already stamped take about 3 s to pass; the following 12 s averaged 2,300 decisions/s.

  | Loss | Before packets | Packets | With the limit |
  |--:|--:|--:|--:|
  | 1% | 89,718 | 89,680 | 89,680 |
  | 5% | 83,184 | 71,080 | 78,472 |
  | 10% | 35,975 | 17,155 | 39,401 |
  | 20% | 9,999 | 471 | 832 |

- Large datagrams inside a machine were not built: with segmentation offload, [a burst costs what one datagram does](datagram-cost.md).

## All changes against `4346c72`

Runs of 20 s at 400,000/s on quiet hosts, in turn. The first 8-core run of the new build preceded the alternation.

| Layout | `4346c72`: p99, and worst second's, ms | With all changes |
|---|---|---|
| 3 servers of 4 cores | 21.1, 17.4, 15.8; 30, 29, 19 | 2.6, 2.6, 2.0; 4.0, 12.3, 3.9 |
| All nodes on 8 cores | 11.4, 11.0; 18, 18 | **42.6, 30.3, 14.4**; 80, 43, 27 |
| The same, cancelling the oldest of 4,000,000 orders, one run | 1,107 | 14.8 |

The second row is a regression, which was [traced later](core-pinning.md#the-regression-on-8-cores).

## Remaining misses, hop by hop

Single runs on 8-core VMs with [pairs](core-pinning.md#pairs). Hops are mean microseconds since the stamp.
The tmpfs figure is from the next run. The [roofline](#roofline) for the whole path is 750 to 1,000.

| Layout and rate | Log write | Order receives / sends | Risk receives / sends | Reply receives / sends | p50 / p99 ms | On tmpfs |
|---|--:|---|---|---|---|---|
| `run-lan 3 2`, 100,000/s | 368 | 496 / 565 | 595 / 688 | 692 / 735 | 1.11 / 5.6 | 1.18 / 6.2 |
| All nodes on 8 cores, 400,000/s, on a slow host | 1,000 | 3,100 / 3,696 | 5,012 / 5,511 | 4,601 / 4,866 | 5.1 / 30.4 | 3.9 / 27.1 |

**Two cores per server.** This is the load per server of 12 servers with 4 partitions. The median is at the roofline. The p99 is 2 ms when the order stage receives,
3 when it sends, and 5 when the risk stage sends: polling threads wait in the run queue behind compilers and workers. The disk adds nothing to it.
With the warm-up, three runs of 20 s had 1.07 / 5.1, 1.52 / 6.5 and 1.27 / 6.3 ms, against the required 3.

**Eight cores.** The log write takes 1 ms and the three stages 1.4. Most of the rest passes between the hops, while a receiver waits for a core or for a second copy.
The polling threads used 4.4 cores, audit writers 0.73, index writers 0.43 and compilers 0.26. The reply stage's mean is below the risk stage's because it needs only the two fastest senders.

**The fixed cost of a round,** from `perf stat` over `run-lan 3 2` with one gateway socket, is 29 sends, 130 system calls without yields, and 28 wake-ups.
The original design counted 104 datagrams and 217 system calls. Waking threads on other cores takes about a fifth of the leader's time.
A link now signs a packet once for its three receivers; that gain was not measured alone.

**Twelve separate VMs** of 2 cores and a client of 4, at an MTU of 9,000 and 400,000/s. Runs of 15 s alternated with the topology probe.

| Run | orderpipe: p50 / p99 ms | Probe: p50 / p99 ms | Ratio of the p99s; required 1.3 |
|--:|---|---|--:|
| 1 | 18.9 / 223, with 20,464 refused | 8.1 / 21.3 | 10.5 |
| 2 | 15.0 / 59.6 | 8.2 / 55.0, with 99.3% answered | 1.08 |
| 3 | 13.2 / 48.5 | 5.5 / 35.4, with 95.7% answered | 1.37 |

That is a miss. The host withheld 70 s of CPU time from the client. Neither hops nor a run on tmpfs were recorded there.
