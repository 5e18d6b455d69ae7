# The risk and reply stages, a batch at a time

## Problem

The risk stage took 313 ns per request on a quiet machine, and a flat prototype 59. The targets were 120 ns, 200 with C1 only, and at most
1.5 times that with 10,000,000 accounts and open orders; and 60 ns for the reply stage. **The risk stage misses all of them.**

## Result

Median ns per request on the polling thread, with digests and snapshots. The Intel virtual machine had a load average of 35 to 90 on 32 cores, and
the prototype took 78 to 80 there. The versions ran at the same time, each on one core, and changed cores between the three runs.

| `benchmarks/run-storage order`, standard traffic | `202164c2` | Now |
|---|---|---|
| Risk | 468, 473, 496 | 318, 318, 325 |
| Risk, C1 only | 814, 819, 819 | 473, 478, 481 |
| Risk, `--accounts 10000000 --traffic resting-orders` | 773, 773, 808 | 460, 483, 488 |
| Reply, without sending | 132, 134, 138 | 66, 66, 67 |

`benchmarks/run-storage risk` cancels uniformly among all open orders, and also builds and signs the reply datagrams. One run took 225 and 69 ns,
presumably while the core's other hardware thread was idle. [Later runs on a quiet machine](performance-078302f7.md#the-final-code-in-turn-with-5851d0f4) of the first table's
command gave 168 to 181 ns for the risk stage, and 39 to 43 for the reply stage.

| `benchmarks/run-storage risk` | Risk | Reply | Start of a snapshot: risk, reply |
|---|---|---|---|
| 60,000 accounts, 130,000 open orders | 313, 316, 321 | 100 to 104 | 60, 80 us |
| 10,000,000 of each | 535, 537, 560 | 103 to 104 | 54 to 93, 59 to 77 us |

At the larger size a checkpoint of 4,000,000 requests writes 220 MB in 2.6 to 4 s, and a load takes 4.7 to 6.5 s. A process's first snapshot starts in 5 to 12 ms,
while it links that code. With C1 only, the reply stage takes 435 ns, of which about 250 are the datagrams' SHA-256, for which C1 has no intrinsic.

## What each change gained

| Change | Risk, ns |
|---|---|
| New tables behind cursors, with generic loops over the columns | 491, 496, 511: **no gain at all** |
| The views extend the cursor; an order's columns are written unrolled; its key is hashed once; small account numbers skip the index; the right cache lines, as below. Not measured apart | 337, 343, 343 |
| References in local variables, and an index that is at most half full | 318, 327, 335 |
| The masks of changed rows are set 256 at a time | With 10,000,000 of each and no busy accounts: 701 to 793 before, 583 to 606 after, together with the row above |

Reading both ends of an 80-byte row misses the middle one of three cache lines in an eighth of the rows. The first load after that prefetch had 21 ns per request in a profile.
The reply stage gained from 3-byte output records, a linear hash of its pages, and counters that are published per batch: 134 to 88, and to 66 with an incremental state hash.

| Tried, not kept | Result |
|---|---|
| Huge pages, with the Serial collector | 460 against 453 to 519. So the misses are not those of the TLB |
| Groups of 64 or 32 records instead of 256 | 345 and 358 against 322 |
| Prefetching 8 index entries instead of 4 | 371 against 371 |
| Default-like inlining limits; forced inlining of the rules | 348 against 343; 308 against 316 |
| Those limits and uncommon traps | 282 against 343, but [all replicas deoptimize together](jvm-options.md#deoptimization) |
| Byte loads in `BatchReader.next`, and no walk to find a checkpoint | 316 against 317 |
| `-XX:C1MaxInlineSize=100` | 412 against 465 with C1 only. Its effect on start-up was not measured, so it is still open |

## Where the time goes

From a profile of 320 ns: about 75 in the prefetch passes' cache misses, 50 in the index's probes and removals, 35 in reading the records twice,
15 in the digest, and 145 in the rules and rows, where no method has over 30. The disassembly retires about 5 instructions per ns, so a request is an estimated 1,100 of them.
By a count in the source, 300 are loads of references, each with ZGC's barrier and an explicit null check, 200 are calls and bounds checks, and 500 are work.
One loop that holds every array in a local variable would save perhaps a fifth, at the price of the classes. The prototype has no validation, sweep,
snapshot or output, and one cache miss less per cancel. So 120 ns needs rows outside the heap, where neither barriers nor bounds exist, or a second thread that decodes and hashes.

## The tables

| Question | Choice | Rejected |
|---|---|---|
| Rows inside the hash table | Dense rows and an index: rows can refer to each other by 32 bits, and a snapshot is by position | One miss less per cancel, but a removal moves 80-byte rows, and half of the memory is vacant |
| Has the row changed since the checkpoint? | A stamp in the row, which also locates its copy for a running snapshot | A mask per segment: one more miss per access |
| Which vacant row | The last one vacated, which is in the cache | The lowest: three levels of bitmaps |
| Slabs | 512 small ones, then 10 MB each | All small: at 10,000,000 rows each bounds check misses on one of 5,000 array headers. Reasoned, not measured |
| The index's hash | Seeded per process, since it is not replicated state | A fixed one lets a client fill one bucket once accounts are names |

Growth allocates on a worker. With spares for 50 ms, single batches took 5 to 10 ms of CPU while the state grew to 10,000,000 rows. With up to four large slabs and short jobs,
the longest batch per 4,000,000 requests took 0.4 to 0.5 ms, and once 1.9 ms, beside a median of 0.1. So the bound of 0.2 ms is not shown.

An open order is budgeted at 241 bytes instead of 161: its row has the fill totals and a stamp, and a long symbol may have one. So the same memory holds a third fewer.

## Room for a broker's rules

A snapshot records its tables and their columns, and a column of zeros changes no hash. So a version can append both without a migration, up to 14 columns.

| Need | Place |
|---|---|
| Named accounts, 6 decimals | The account and all amounts are 64 bits. A forwarded request has two spare flags for further fields |
| Account type and status, group, reserved proceeds, heads of the lists | Five spare columns of `Accounts` |
| Good-till-cancelled | A third class of sums beside the early ones, with a flag of the order |
| Pending states, time in force | Twelve spare bits of an order's attributes |
| Reserved value, pending replace, list links, position | Five spare columns of `OpenOrders`; a link is a 32-bit row. `dropLastRow` must then repair the moved row's links |
| Positions | A table whose key is the account's row and the instrument's row in one long |
| Instruments | `Symbols` has the three-word key |

With 50,000,000 accounts, 100,000,000 positions of 6 columns and 20,000,000 orders, the rows and indexes would take about 17 GB. That size was not run. A checkpoint
writes the changes, as much again in stripes, and at least a 32nd of all rows. It rehashes each changed row's segment of 64.
