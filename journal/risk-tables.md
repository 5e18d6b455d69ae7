# The risk stage's tables

The layout described here has been replaced by [dense rows](incremental-snapshots.md), and those were [revised](risk-stage-batches.md). The findings on slabs and prefetching still apply.

## Problem

The stage holds millions of open orders. It must neither rehash them in one step nor stop to copy
them for a snapshot, and it needs a hash of its whole state after every request.

## Structure

| Option | Result |
|---|---|
| Agrona's `Long2LongHashMap` | Not built: it doubles in one step, and has no snapshot |
| An undo log beside a background copy | Not built: a second code path for every mutation |
| **Extendible hashing with 64-row segments** | A segment splits alone, and is written to the snapshot before its first change |

The snapshot file has no order, so copy-on-write needs no copy in memory. Closing a day visits no
account, because each exposure carries its day.

## Cost

CPU of the three risk replicas together at 400,000/s on 8 cores, one profile each:

| Version | Cores |
|---|--:|
| Off-heap `LongBuffer` slabs, a prefetch pass, no uncommon traps | 1.2 to 1.5 |
| `long[]` slabs, one hash per changed value instead of two, traps | 1.05 |

The first version, without the prefetch pass, took 1.26 cores for about 250,000/s. The three changes
of the second row were not measured separately.

A C loop overlaps random loads at 17 ns each on this machine, where a dependent load takes 170 to
380 ns. The prefetch pass was expected to come close, and takes 250 ns per request for about five
loads. The tables are only 11 MB, but 13 processes and other tenants leave them no third-level cache.

## Direct-mapped rows

Half of the stage's time was the prefetch pass and the probing of insertions. Both keys are regular:
accounts are dense, and an order's key is its sequence number. Hashing threw that away. Now the first
rows of a table are direct-mapped, and a new key evicts the occupant to the hashed rows. Orders are
written sequentially, and only one that outlives 262,144 requests is ever hashed. A plain dense array
for accounts was not built: with 250 partitions it would be 99.6% empty.

Compiled code of one replica in a running cluster, ns per request, one profile each:

| Version | All | Prefetch | Find and insert |
|---|--:|--:|--:|
| Hashed rows only | 775 | 237 | 126 |
| **65,536 and 262,144 direct rows** | 475 | 117 | about 30 |
| That, with the Serial collector and huge pages | 430 | 90 | inlined |
| That, with the JVM's default inlining | 430 | 122 | inlined |

The second row includes an occupancy mask per segment, a load limit of 5/8 instead of 3/4 and a
cheaper weight for the content hash, which were not measured apart. The roofline is about 100 ns:
three overlapped misses and 50 ns of arithmetic. The remaining profile is flat, with no method above
65 ns, on virtual CPUs that share their cores and caches.

Copy-on-write now copies one row, not its segment. With segments, the first few thousand requests
after a checkpoint each copied two cold segments. This was reasoned, not measured alone.

## Loading a snapshot

The independent check left 8,000,000 orders open, and a rejoining replica took 9 s to load them. The
file lists rows segment by segment, which is the worst order for a growing extendible table, and
each row also evicted another. The file now starts with each table's size, and loading evicts nothing.

| 8,000,000 rows, one run each | Load (s) |
|---|--:|
| Ordinary insertions | 7.6 |
| **Sized in advance, no eviction** | 1.6 |
| That, with the page faults on eight threads | 1.4 |

Verifying the file first takes another 0.6 s.

## A pause at 655,000 open orders

The independent check saw the whole stream stop for 110 to 170 ms, at the same row in three runs. The
array of occupancy masks had passed 256 KB. ZGC puts such an object on a medium page, and commits all
32 MB of it in the allocating thread, which took 120 to 160 ms on memory that the host had not backed.
All three replicas did so at the same request. The masks and depths are now in the slabs, and the
directory is off the heap. No unit test can show this pause; the independent check's limit for P6 does.

## Closing a day during a snapshot

Clearing the open orders first copied all that a running snapshot had not reached, on the polling thread of all three
replicas. With millions of orders, the [independent check](independent-check.md) saw a stall of 559 ms and 3,038 refusals.
A comment had named that case, but no test had closed a day during a large snapshot.

| Option | Assessment |
|---|---|
| Abort the snapshot | Not built: all replicas would skip that checkpoint |
| The snapshot takes all of the table's memory | Not built: 6 MB of new direct-mapped rows would fault on the polling thread |
| **Copy the direct-mapped rows, and give the other slabs to the snapshot** | At most 262,144 rows are copied at once. The table then grows again as on its first day |
