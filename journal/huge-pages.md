# Huge pages for the heap and the index's ring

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
at different times and with a pause after each page. That wait was not measured in a cluster.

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
