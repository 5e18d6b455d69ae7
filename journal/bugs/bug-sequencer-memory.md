# Sequencers exceeded their memory budget

**Found by** the independent check (a model): 547 to 629 MiB at 75,000 requests/s, against its limit of 430.

**Cause.** A `dedicated` sequencer of 587 MiB had 150 outside the heap. The heap held a ring of 192 MiB, 45 of other
buffers, the [warm-up's pipeline](bug-warm-up-leak.md), a relocation reserve of 64, and garbage, which could grow to 384.

**Fix.** The ring exceeds `ring_mib` only as far as 6 s of the log need. A sequencer collects after 48 MiB of growth,
and takes no reserve. The warm-up's nine rings have 2 MiB each instead of 16.

| Build, with 12 nodes on 8 busy cores and no fault | Offered per second | Peaks in MiB, one run each |
|---|--:|---|
| Before | 40,000 | 583, 590, 587 |
| No leak, the smaller ring, earlier collections | 40,000 | 448, 451, 432 |
| Also the smaller warm-up, without a reserve during it | 75,000 | 430, 415, 464 |

The reserve was then removed. The first version also refused to start if the budget's ring was below `ring_mib`.

**What remains.** At 400,000 requests/s the ring is full. After 30 s, the peaks of nine sequencers were 415 to 452 MiB,
and those of `5851d0f4` 414 to 447.

**Cost.** The leader collects more often, which may explain the [slower worst seconds](../performance-runs.md#the-cost-of-the-fixes-since-5851d0f4).
At lower rates, an order replica falls off the ring sooner.

**Tests.** `RingSizerTest`, `RingGrowthTest` and `CollectionScheduleTest.sequencerCollectsOutOfTurnAfterAGrowthOf48Mib`.

## The ring's minimum

The fixed schedule later found 465 MiB, in the only sequencer that had run since its warm-up. A shortened schedule of 100 s gave 416 MiB for that one, with native memory tracking:

| Part | MiB | |
|---|--:|---|
| Heap, resident | 227 | 260 were committed, and 122 live: the ring 64, the log's cache 16, the audit's ring 8. The rest is garbage, and ZGC's pages of 32 MiB |
| Other private memory | 123 | A restarted process has 70. The warm-up compiles all four roles |
| Shared files | 53 | The class data archive and the JVM |

So only the heap had room. At 75,000 requests/s, 64 MiB hold 16 s, although 6 s suffice at every higher rate. A sequencer's ring now starts at half of `ring_mib`, and grows as before.
A quarter would not outlast an isolation of 6 s. The warm-up alone peaks at 386 to 409 MiB, of which 55 are the compilers' scratch memory.

## The warm-up's transfer buffers

The next run found 446 MiB. Native memory tracking showed 51 MiB of direct buffers in a sequencer that had warmed up, and 13 in a restarted one. `TransferBuffers` gave each thread 1 MiB,
and kept it for a later thread. The private nodes have about 38 workers, and no later thread needed their buffers. The earlier guess, that the code of four roles made the difference, explains only 5 MiB.

A read or write now borrows a buffer from a pool without a lock, so a process has as many as it has concurrent transfers. `TransferBuffersTest.idleThreadsHoldNoNativeMemory` tests that.
In the first 70 s of the fixed schedule, the peaks fell from 400 to 405 MiB to 353 to 377, in one run each.

## The longer warm-up

The [warm-up of 40 s](../slow-seconds.md#the-first-seconds-and-the-checkpoints-in-040) undid that: 425, 458 and 464 MiB, all before any load. The peak grew steadily, by about 3.5 MiB per second, from 346 to 376 MiB after 14 s.
So a sequencer still stops after 14 s, and only the replicas take 40. Its per-round code is then compiled under load, as before. Restarting the private pipeline every few seconds might give both, and was not tried.

The whole schedule then passed with **429 of 430 MiB**, in the sequencer that had run since its warm-up: 392 before the load, 409 after 92 s and 429 after 129 s. Another run may fail. The later growth was not traced.
