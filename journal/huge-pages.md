# Huge pages and inlining in the stages

The heap is no longer moved to huge pages, because the risk tables [have left it](off-heap-tables.md).

## Problem

The risk stage limits a partition, and a third of its time is loads that miss the cache. In a virtual machine, each of those that also misses the TLB
walks two page tables. The tables are on ZGC's heap, which is shared memory, and Linux by default gives that no huge pages.
An [earlier test](jvm-options.md#collector) had found little gain, but the stages were then three times as slow.

## Method

A Xeon core's speed varied by half within seconds, with the load on its other hardware thread. So all variants ran **at the same time on one core**, as separate
`StageBenchmark` processes with their workers on a second core. The median batch is not preempted, and equal builds then agree within 1%.
Figures are ns per request on such a busy core, for consecutive 4,000,000 requests.

| Variant | Order | Risk | Reply |
|---|---|---|---|
| Small pages | 471, 424 | 427, 399 | 74, 66 |
| **`MADV_COLLAPSE` on the heap** | 460, 419 | 389, 363 | 72, 64 |
| Small pages; 3,000,000 accounts and `open-orders` | 460, 494 | 560, 647 | 75, 79 |
| **The same with `MADV_COLLAPSE`** | 458, 483 | 465, 522 | 72, 75 |

`MADV_COLLAPSE` ignores `shmem_enabled`, so it needs no setting of the machine. A thread that touches a page waits while it is copied. So only risk replicas do it,
at different times and with a pause after each page. In a C probe on a busy machine, a call took 2.3 ms at the median and 9 ms at the p99, also if the
new page had just been faulted in. In one cluster's first second, two risk replicas were blocked for 8 and 17 ms, perhaps by this.
With a pause of 2 ms, every risk replica's input had a p99 of 5 to 30 ms while its heap grew. The pause is now 10 ms, and each slot keeps to its own second of three,
which moves about 50 MB/s. That version was not timed in a cluster.

The index's ring of 108 MB is off the heap, and had small pages too. Huge ones took the order stage from 501, 447 and 473 to 486, 437 and 463 ns, and the index writer
from 205 to 196. Its first 4 MiB keep small pages, so that a small table stays small.

## Not kept

Each row is relative to the unchanged build beside it.

| Variant | Order | Risk | Why not |
|---|--:|--:|---|
| Uncommon traps | -14% | -5% | A [failover](jvm-options.md#deoptimization) would discard compiled code |
| The Serial collector, so no load barriers | -5% | -9% | Its pauses |
| The JVM's default inlining limits | -9% | +2% | Twice the compiler's work, and risk is the limit |
| Forced inlining of the request decoder; of the index too | -6%; -3% | | A list of method names in the JVM options |
| SipHash's last six rounds unrolled | -1.5% | | Seven copies of the round |
| A fast path for the keys of the latest date | -2.5% | | A second statement of the rule |
| C1 only: `C1MaxInlineSize=100`, with larger trivial and stack limits | +6% | | |
| C1 only: that forced inlining | +22% | | |

## Inlining

Nodes inline hot methods of up to 100 bytes of bytecode, and `PrintInlining` showed several just above that on the order stage's path.

| Change | Order |
|---|--:|
| The rare halves of `RecentEntries.findEntry` and `answerMigratedRequest` become methods | -3% |
| `decodeNumbers` and `decodeSymbol` are split | -2.3% |
| `addKey` leaves undated requests and resends to another method | -1.7% |
| `hashRequest` is split; not kept | -1.2% |

The default limits would still gain 8%. The index writer also opened a descriptor for each write-back, in interpreted code: keeping one took it from 180 to 170 ns.
