# Where the time went at `fe40129b`

The main job is 400,000 requests/s of standard traffic on `benchmarks/run-lan`, with a socket per gateway. Every answer was checked. All machines were 32-core
AMD EPYC VMs with one disk, unless noted. [The previous tables](performance-29cae89c.md) precede encryption and [speculation](speculation.md).

## Whole runs

**The builds were not timed in turn,** so only the rotations inside one run compare. These are the runs with speculation at 400,000/s on hosts with a CPU wait of at most 4 s, in ms, from the first second.
A rotation's figures include its worse variants. The previous build had a p50 of 1.09 to 1.34 and a p99 of 2.2 to 3.5 on 3 x 4, and 1.08 to 1.18 and 2.0 to 2.1 on 3 x 8.

| Servers | Run | Seconds | p50 | p99 | First second's p99 |
|---|---|--:|--:|--:|--:|
| 3 x 8 | Rotation, before encryption | 38 | 1.04 | 2.5 | 2.4 |
| | Rotation | 50 | 0.95 | 2.0 | 113 |
| | Defaults, three loads on one cluster | 3, 2, 2 | 1.07, 0.94, 1.15 | 2.2, 1.8, 2.2 | 2.5, 2.0, 2.5 |
| | Under `perf` with call stacks | 20 | 1.29 | 2.7 | 3.4 |
| 3 x 4 | Rotation | 38 | 1.01 | 2.3 | 4.6 |
| | Rotation | 42 | 1.20 | 2.7 | 4.1 |
| | Traced | 17 | 1.17 | 3.0 | 27 |
| | Under `perf` with call stacks, as the VM's first cluster | 2 | 2.35 | 21 | 22 |

## By phase

A temporary trace stored the time of each step of each batch, and of every 16th answer. One run of 17 s on 3 x 4, with that trace, a trace of the block layer, and four
datagrams per round trip, had a p50 of 1.17 and a p99 of 3.0 ms. Cells are mean microseconds **since the stamp**, of the second-fastest replica.

| Step | Middle half of the requests | Around the p99 | Limit | How the limit was counted |
|---|--:|--:|--:|---|
| Due time, before the stamp | 374 | 879 | 150 | Half a tick, a hop, and a quarter of a write |
| The write starts | 58 | 130 | 30 | A hop |
| It ends | 424 | 691 | 230 | [Three bare writers](round-pacing.md#two-writes-in-flight) |
| Commit | 503 | 794 | 260 | A hop |
| Meanwhile: order receives, sends | 250, 375 | 600, 827 | 60, 90 | Two hops, 110 requests at 0.2 us, and a send |
| Risk sends | 451 | 1,280 | 140 | A hop, and 110 requests at 0.17 us |
| Reply has applied | 570 | 1,509 | 175 | A hop |
| Release | 667 | 1,855 | 290 | A hop after the commit |
| The caller has the answer | 799 | 2,052 | 390 | Half of 20 sends of 7 us, and a hop |
| **Whole request** | **1,173** | **2,931** | **540, and 900 for the p99** | The p99 has the disk's, and whole waits for halves |

The release around the p99 has been [repaired](speculation.md#afterwards) since. The three machines' last replies left after 786, 810 and 1,733 us in the middle half. The last one's reply
replica shares its core with the interrupts of the disk, which all three servers use. So in this emulation, 3 x 4 has no third copy that could hide a delay.

| Resource | Busy | With what |
|---|--:|---|
| The disk | 84% | 186,000 log writes of 31 us, 141,000 flushes of 42 us and 19,000 inode writes in 17 s. All background writes together took 11% |
| A reply thread | About 65% | A round's sends take 190 us, and a round comes every 290 us |
| The leader's thread, on a Xeon | 89% | Kernel 34%, and about 20% in cryptography and copies, mostly for the gateways' datagrams |
| The core of order and risk, on that Xeon | 81% | Order 45%, risk 36%. Of both, cryptography and copies take 12%, and the kernel 13% |

## The slow seconds

| Cause | Evidence | Result |
|---|---|---|
| The shared disk | In one run of 20 s on 3 x 8, five of the six largest episodes above 3 ms were writes of 2.4 to 5.5 ms on all three sequencers at once. In another, 11 of the device's 14 longest pauses, of 1.4 to 2 ms, fell into the 0.15 s in which a checkpoint's old files were discarded | Not removed. Separate disks would hide one sequencer's |
| A new VM's memory | The first second had a p99 of 7.8, 22 and 113 ms in three of the first clusters on a VM, and 2.4 to 7.3 ms in six of seven later clusters; the seventh had 27 ms. Workers were clearing new pages then, and the stalled polling threads had no page faults of their own | A suspect, not proved |
| The generator's start | Its senders wait 5 to 7 ms in a run queue in the first second, probably because the kernel starts several on one core | Sets that second's maximum, not its p99 |
| The JVM | Logs of the first 3 s, on one machine of a Xeon: no safepoint, no collection, one deoptimization, and no class loaded before the stall. Each node compiled 60 to 90 more methods with C2 | Not the cause |

A collection before the generator's start, and a warm-up with separate sockets, changed nothing: 2.5 ms in the first second, against 2.0 and 2.5.

## What each change gained by itself

| Change | Gain | Entry |
|---|---|---|
| The stages run during the log write | 3 x 8: p50 from 1.13 to 0.92 ms, p99 from 2.0 to 1.6 | [Speculation](speculation.md#options) |
| A commit names each of its entries | Up to 0.35 ms in a burst, by the trace; not timed alone | [The same](speculation.md#afterwards) |
| The index uses `Unsafe` instead of a `MemorySegment` | Order stage, both builds at once on two busy Xeon cores: 471 and 499 to 435 and 453 ns; with C1 819 to 721 | |
| Speculation pauses from 1,400,000/s on | About a tenth of the highest rate on 3 x 8, in a noisy rotation | [Below](#at-saturation) |

Fewer or more datagrams and rounds [gained nothing](speculation.md#afterwards). Neither did another core for the risk replica on 3 x 4. These are the median second's p50 / p99 in ms,
of five seconds each, in one rotation on a quiet host:

| The risk replica runs | p50 / p99 |
|---|---|
| **On the order replica's core** | 1.09 / 2.33 |
| There or on the background core | 1.25 / 2.78 |
| The same, with workers and C2 in the idle class | 1.21 / 2.58 |
| Only on the background core, with those in the idle class | 1.16 / 2.38 |

## At saturation

One run on 3 x 8, offered 3,000,000/s, with a CPU wait on the host of 9 s. A profile of its seconds 2 to 4, at 1,570,000/s, shows **the leader** as the only thread that never polled idly.
It took 590 ns per request: 230 in the kernel, 110 in OpenSSL and 55 in array copies, and no other symbol had over 10. Order and risk polled for about 15%. All rings were still growing, which took
each sequencer's allocator 40% of a core. Options then rotated every second, with these million requests per second:

| Variant | Three seconds |
|---|---|
| Speculation | 1.91, 1.52, 2.01 |
| **No speculation** | 2.10, 1.97, 1.95 |
| Speculation, without encryption | 1.74, 1.91, 2.10 |
| Speculation, without sealing a stage's large output once for all three receivers | 1.80, 1.85, 1.83 |

The last row shows no gain of that sealing, so it was not kept, and neither was allocating several of a ring's chunks per job, which all rows had.

## What stands in the way

| Target | What stands in the way |
|---|---|
| p99 1 ms on 3 x 8, and p50 0.8 ms on 3 x 4 | The limit for the p99 is 0.9 ms on this disk. Three resources are 65 to 89% busy with fixed costs, and any longer interval that relieves them adds what it saves |
| p99 1.5 ms on 3 x 4 | A burst of 1,600 requests passes order and risk one after the other, on one core |
| 200 gateways within 3 ms | One traced run on 3 x 4 had a p50 of 3.3 and a p99 of 6.1 ms. Half passes before the stamp: the leader is saturated by datagrams, so each gateway sends one per round trip. The followers' statuses wait 0.6 ms behind those in its socket, and merged replies need the leader's machine too. Not built: a socket for the peers, and intake on the followers |
| 4,000,000/s, and 2,000,000/s within 3 ms | One leader thread receives, authenticates, decrypts, encrypts and sends every byte. Order and risk follow within 15%. A run at 2,000,000/s, still with speculation, decided 1,860,000/s and refused the rest |

## In turn with `7f99263b`

At 400,000/s for the first 12 s after `up`, and then 4 s of overload, on an EPYC VM. The new build, `a5d61492`, adds encryption, speculation and the off-heap tables. Latencies are in ms.
The new build's first wait includes a split. Every answer was checked, and nothing was refused at 400,000/s.

| Build | CPU wait on the host, s | 3 x 4: p50, p99, worst second | Decided, M/s | 3 x 8: p50, p99, worst second | Decided, M/s |
|---|--:|---|--:|---|--:|
| Old | 4.9 | 1.57, 4.6, 11 | 1.15 | 1.33, 4.8, 8.7 | 1.78 |
| New | 102 | 1.55, 12.1, 44 | 1.41 | 1.17, 2.4, 12 | 1.51 |
| Old | 14.6 | 1.38, 6.9, 37 | 1.35 | 1.98, 4.9, 8.8 | 2.05 |
| New | 11.1 | 1.64, 12.3, 18 | 1.40 | 1.20, 2.6, 3.5 | 1.76 |
| Old | 1.7 | 1.60, 3.7, 17 | 1.47 | 1.09, 2.3, 2.9 | 2.15 |
| New | 0.6 | 1.31, 5.5, 27 | 1.42 | 1.23, 2.8, 6.2 | 1.89 |

**3 x 8 decides about 13% less in every turn, although speculation pauses at that rate, and the cause is not known.** The p99 of 3 x 4 was higher in every turn too.
The guess was speculation's datagrams. But on a quiet host, with waits under 0.2 s, it lowered both figures in three turns of 20 s:

| 3 x 4, `fe40129b` | p50 | p99 | Worst second | Seconds over 3 ms, of 20 |
|---|---|---|---|---|
| Without speculation | 1.45, 1.39, 1.36 | 3.7, 2.9, 2.9 | 9.8, 4.0, 8.9 | 10, 4, 2 |
| **With it** | 1.05, 1.07, 1.23 | 2.6, 2.4, 2.7 | 22, 3.7, 4.4 | 1, 1, 5 |

With it, every such second was among the first six.
