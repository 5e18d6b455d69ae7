# Incremental snapshots of the risk tables

The rows have since [left the heap](off-heap-tables.md), and a chain has up to 256 files.

## Problem

Every checkpoint wrote all open orders. With 38,000,000 that took up to 35 s, and 2 of 9 checkpoints became stable.
The replicas' files also differed, so a restarted one fetched everything.

## Options

| Option | Assessment |
|---|---|
| Changes by key, and a full snapshot every n-th time | Not built: the full one still outlasts the interval, and a load needs a lookup per change |
| One file per changed page | Not built: cancels of old orders touch every page |
| **Changed rows by index, and one rotating stripe of all rows** | No checkpoint writes everything, and the chain has at most 32 files |

This needs rows that never move, so the keys went to a separate hash index. A new key takes the lowest vacant row, which depends only on the occupied
rows. A free list would have had to be part of the snapshot. The stripes follow from the count of checkpoint records and of changed rows.
With a cursor, one skipped snapshot would have made all later files of that replica differ.

The rows stay in `long[]` slabs. Memory segments would allow huge pages, but are [several times slower](restart-time.md) before C2 has compiled them.
The index costs accounts a second dependent load, which `RowCache` removes for small numbers.

## Result

`benchmarks/run-storage tables DIR 10000000` on a 32-core VM with a contended host, one process each. Writes are paced.

| Rows changed, at random | Full snapshots | Incremental |
|---|---|---|
| All (the first) | Not recorded | 297 MB, 4.1 s |
| 10% | Not recorded | 64 MB, 1.33 and 1.34 s |
| 1% | 295 MB, 3.56 and 3.58 s | 13 MB, 0.53 to 0.57 s (five) |
| Load | 295 MB, 4.2 s | 491 MB in 8 files, 4.8 s |

**Wrong guess: an image loads in about a second.** In a profile, 1.7 s went to copying from fresh pages of the page cache, which
the host had not backed, and 1.2 s to rebuilding the index. A load now reads each file once, with direct reads. That was not timed alone.
Storing the index would not help, because every checkpoint changes nearly all its pages.

A restarted risk replica used to replay from its own snapshot. That path is gone: with 10,200,000 open orders, it fetched 45 MB in two rounds.

## The late-day state

Filling a cluster with 200,000,000 requests takes over 8 minutes at 400,000/s, and three copies of the index. So the benchmark generates one index
in about 90 s, and hard-links it into each new cluster. The replicas then share its page cache, which `COLD_CACHE` empties every second.
[The docs](stage-costs.md#the-stages-alone-at-5c76bcc3) have the result on a quiet host. That run had one view change without a fault, which was not traced.

Three earlier runs on a host with heavy steal refused requests: they held 285,000/s with full snapshots, 298,000/s with that build and no open orders, and 385,000/s with incremental
snapshots and a restart. The builds also differed in the data path, so these runs do not show the snapshots' effect on latency.

## Growth

All replicas grow a table at the same request. With one spare slab, which lasts 5 ms at 400,000 orders/s, the polling thread allocated
whenever the heap took longer than that to grow. Now a worker keeps up to 32. The longest batch in ms, in one run with
`--traffic resting-orders` at 700,000/s:

| Open orders, millions | One spare slab | Also a steady rate of splits | **Also 32 spare slabs** |
|---|--:|--:|--:|
| 4 to 8 | 26.6 | 21.0 | 5.8 |
| 8 to 11 | 22.3 | 26.1 | 2.1 |

**Wrong guess: the cause is that all index buckets split at about the same size.** Giving the buckets unequal shares of the keys did not
help alone. It stays, because the larger buckets would all split within 2% of one size, faster than any number of spares could be replaced.

The writer's two arrays with a value per segment passed 256 KB at 2,000,000 rows, [which makes ZGC commit 32 MB](risk-tables.md#a-pause-at-655000-open-orders).
They are now in slabs. That was reasoned; in one run each, the worst second of a growth to 10,000,000 orders had a p99 of 42 ms before and 14 ms after.
In two such runs just after a restart with a large index, on saturated cores, all risk replicas had pauses of 250 to 490 ms during
a collection. Those did not recur with the collector's log on, and are not traced.

## The design at that time

### Risk tables

A row never moves, and a new key takes the lowest vacant row, so row indexes are equal on all replicas.
A snapshot is a **chain** of at most 32 files. Each checkpoint adds one, with the changed rows and at least one of 32 stripes of
all rows. A file leaves the chain when later ones cover every stripe. A worker writes it, while the polling thread keeps a
copy of each row that it changes. A load copies the rows to their indexes, oldest file first, and rebuilds the hash index.
