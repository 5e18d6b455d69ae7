# Keeping heap commits off the polling threads

## Problem

A [trace](slow-seconds.md) found polling threads clearing pages in the kernel, without page faults. ZGC commits memory in the thread that needs it. On these VMs,
memory that was freed goes back to the host, and costs up to 5 ms per MiB when it is next used. With `ZUncommitDelay=1`, a node had no free committed page.

| Event | Commit | Stall seen |
|---|--:|---|
| An allocation starts a new page | 2 MiB | 4 to 10 ms |
| During a collection, the thread moves an array above 256 KB | 32 MiB | 12 and 22 ms on the leader of a quiet host; 391 ms on a throttled one |
| After each phase of a collection, the first call of every compiled method runs its entry barrier | | Up to 5 ms |

In the first 20 s at 300,000/s on an overloaded machine, the polling threads allocated 19 MB on the leader, 9 MB on a reply replica, and 2.4 MB on the others.
Most of it was rings and queues that grew. The sequencers' rings take 192 MiB, which is exactly the growth that started a collection, on all three at the same instant.

## Changes

1. **Dedicated nodes never uncommit.** The heap of the warm-up then serves the rings, however late the load starts. A longer delay would have helped only a benchmark that starts
   right after `up`. The price is an idle RSS of 319 to 380 MiB per node, instead of about 170. The `shared` profile still returns its heap.
2. **A reserve before a collection.** If the heap has grown, the schedule's thread first allocates 64 MiB of garbage. ZGC frees those pages before it moves anything.
3. **Dedicated nodes collect by growth,** 128 MiB for a replica and 384 MiB for a sequencer, instead of every minute.
4. The slots of a group check their heaps 1 s apart.

Changes 2 and 3 need 1.75 GiB of memory per node.

| Variant, at 400,000/s | The leader's longest `collector` delay, ms, one run each |
|---|---|
| Before | 21.7, 12.3 |
| 1 | 1.5, with the `silence` profile |
| 1 and 2 | 1.9, 4.0 |

The reserve alone was timed with a program that is not kept: one thread keeps reading 40 arrays of 300 KB on two pages, while another collects. Its longest
stall was 14 to 37 ms without the reserve and 1.0 to 2.8 ms with it, in nine alternating pairs on three VMs. Six runs with 12 cold nodes on 4 cores showed no difference:
both variants had delays of over 100 ms.

Change 3 was not timed in its final form. By its allocation rate, a leader still collects every few minutes under full load, and that second can exceed 3 ms.

Not built: `-Xms` with `AlwaysPreTouch`, which would add about a second to every restart, and turning compaction off, which leaks.
