# The order stage, a batch at a time

## Problem

The order replica's thread limited a partition to 1,300,000 requests/s. The stage benchmark hid most of that, because its log selected
the first rules, which had no archive and no earlier days.

All times are medians in ns per request of the standard traffic, with digests and snapshots, from `benchmarks/run-storage order`. These
virtual machines vary by a factor of 1.8 with the load on a core's other hardware thread. So the benchmark also times its generator,
which runs on the same thread: 240 to 260 ns means a quiet core, and 450 to 510 a busy one.

## Before and after

Three alternating runs on one AMD EPYC virtual machine, with 4,000,000 requests per day. Before is `202164c2` with the current rules
selected, and undated. The host was contended in parts of the second and third run after.

| Case | Before | After | Target |
|---|---|---|--:|
| First day, including compilation | 675, 660, 632 | 253, 262, 412 | 200 |
| Third day | 849, 860, 855 | 212, 221, 366 | 200 |
| Fifth day | 983, 1,044, 1,080 | 218, 363, 216 | 200 |
| C1 only, second day | 1,607, 1,607, 1,587 | 437, 732, 435 | 400 |
| C1 with profiling, first day | Did not finish in 110 s | 2,805, 4,567, 4,935 | |
| `all-types`, IDs 8 to 12 million | | 286, 463, 303 | |
| `long-ids`, likewise | | 254, 396, 343 | |

These are single runs on a busy Xeon core, each with its generator's time:

| Case | Stage / generator |
|---|---|
| Dated; undated | 453 / 481; 445 / 463 |
| Undated beside two small kept dates; half of the accounts dated | 558 / 478; 573 / 481 |
| One date at 8, 60, 120, 160 and 200 million IDs | 504 / 494, 542 / 499, 647 / 514, 614 / 499, 793 / 519. Other programs shared the cores during the last |
| With the plan built on a second thread | 249 / 494 |

Starting a snapshot takes 0.11 to 0.25 ms of the polling thread's CPU time, typically 0.13, also at 200,000,000 IDs. In 3 of 45 starts the thread
was preempted for 0.4 to 8 ms more, on three cores that it shared with its workers. A JVM's first two starts took 10 and 1 ms, which a node's warm-up covers.

## Where the time goes

From `perf`, on a busy core. The limit is a prototype without validation, dates, output or files, which took 185 ns there and 100 on a quiet core.

| Part | First version | Now |
|---|--:|--:|
| SipHash, 1.45 per request | 81 | 55 |
| Framing, decoding and validating | 225 | 105 |
| Fingerprint and plan | 70 | 35 |
| Encoding the output | 50 | 37 |
| Collecting keys, and the misses of bucket and filter | 58 | 40 |
| Rules, search and insert | 125 | 90 |
| Digests | 10 | 14 |

The two profiles are single runs at different moments, and unchanged code differs by up to a third between them. On a quiet core the stage takes 2.1 times the prototype's time.
What stands in the way is SipHash, which the keys of migrated orders fix, and about one mispredicted type or ID form per request.

## Changes

The figure is the stage's time over the generator's.

| Change | C2 | C1 |
|---|---|---|
| One lookup instead of up to ten; no object per lookup; a bucket insert of 4 stores instead of 8 loads and 8 stores; the planned output copied in ranges; the output hashed once. Measured only together | 2.2 to 1.27, taking the old 1,090 ns at a generator time of 500 | 0.87 |
| The reader works on the byte array, and unpacks and checks an ID in one pass; rows instead of columns in the plan. Measured only together | 0.93 | 0.70 |
| The applier skips whole runs; no bit counts, which C1 calls as methods | No difference | 0.66 |
| A direct-mapped cache of the tables, and key columns chosen once per batch | Undated: 1.21 beside one small date before, and 1.17 beside two after | |

The plan began as 13 column arrays, as in the prototype. Under ZGC and without uncommon traps, each access to a column loads a reference, tests its
barrier, and checks for null and bounds. A field of a reused row costs one instruction. Columns remain where a loop overlaps cache misses.

| Not kept | Result |
|---|---|
| Loading the ring's next lines before the inserts | The insert fell from 35 to 24 ns, and the loading rose by as much |
| `-XX:C1MaxInlineSize=100` or 200 | 1,172 and 1,054, or 1,351 and 1,249, against 1,187 and 1,105 |
| `sun.misc.Unsafe` instead of a `MemorySegment` | Not built. An access takes 2.1 instead of 5.5 ns with C1, and 10 instead of 64 with profiling, at about 14 per request. But the class is being removed |
| Planning before the commit | Not built. An order replica receives only committed batches, so it needs a second stream. It would save about 25 us of a batch of 200 |

With C1, the hash of the output takes 64 ns on a busy core, because `Math.multiplyHigh` is no intrinsic there. The log's hash chain fixes that function.

## Background work

| Per new ID, on a busy core | ns | Largest parts |
|---|--:|---|
| Writer | 178 | Kernel 39, gathering a block's entries 31, encoding 23, sorting 33, checking against the state hash 15 |
| Merger, up to 40,000,000 IDs | 103 | About 20 per level of merges |

`benchmarks/run-storage index --ids 200000000 --rate 4000000` sustained that rate for 60,000,000 IDs, and then 3,000,000 to 3,900,000/s, limited by
the polling thread on a busy core. Inserts waited for the writer only in the first 20,000,000 IDs, once for 296 ms, in a JVM without a warm-up. So at
4,000,000/s the two workers need about 1.2 cores of their own.

- Inserts used to wait as soon as a second run was full, although the ring has room for three. They now wait only when the ring is nearly full, which doubles
  the time that a flush may take: 0.52 s at 4,000,000/s.
- The passes of a flush, a merge or the filter ran for 10 to 40 ms without a pause, and a polling thread on the same core waited for a scheduler's time slice.
  They now sleep 50 us after each 16,384 entries, unless the rate exceeds 700,000 IDs/s. The effect on a cluster's latency was not measured by itself.
- Locators were evicted from the oldest day and never reloaded, which was harmless while each day was soon dropped. Now the table with the fewest searches per
  segment loses its memory first, and a dropped date's memory takes evicted segments back.

At 4,000,000/s the default ring of 64 MiB holds 0.67 s of the stage's output, and its receive window about 1.8 s of the log. A longer pause needs a
snapshot, or a higher `ring_mib`.
