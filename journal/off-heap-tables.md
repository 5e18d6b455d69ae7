# The risk tables outside the Java heap

## Problem

On the heap, each access to a row cost a collector barrier, a null check and a bounds check, the tables could take only half of the machine, and their growth committed
heap on whichever thread needed it. A separate thread moved the heap to huge pages, and stalled any thread that touched a page meanwhile. A checkpoint rehashed 64 rows
around each change, and wrote at least a 32nd of the state. One thread loaded a snapshot. [The large state](large-state.md) has the results in a cluster.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Access | `sun.misc.Unsafe` in one class: one instruction with C1 and C2 | `MemorySegment`: several times slower with C1. Agrona's `UnsafeApi`: fails without `--add-opens`, which also disables the archived module graph |
| Addresses | Slabs of 262,144 rows, and a directory that is off the heap too. Row -1 reads as zeros without a branch | One reservation per table saves a load, but 36 of them as large as the machine exhaust the address space in a simulation |
| Pages | The first MiB has small pages, and the rest huge ones. A worker populates up to 64 MiB ahead | All huge: 2 MiB for each of about 80 arrays. Collapsing them later stalls the polling thread |
| Freeing | `close` discards the pages, and a cleaner unmaps them | Unmapping at once: a late read would end the process |
| Proof of a snapshot | A hash per 4 rows, 2 bytes per row | Hashing the old row on the polling thread: it misses a row that decayed while unchanged |
| Stripes | 256, of which small tables write at least 8. Appended rows need none | Merging small files: the replicas' files would depend on their histories |
| File format | Chunks of one range of 16,384 rows, which four threads decode straight into the rows while a fifth reads | A file per thread: four times the syncs for a small state |
| A load after a preload | It updates the index and the hashes of the changed rows | Building the index after the last transfer: seconds, during which the backlog outgrows the rings |

A row index out of range now ends the process instead of throwing. The queries check their cursors, and tests assert every index.

## Bytes per row

| | Least | Row, with its stamp | Index, hashes and masks | What the rest is for |
|---|--:|--:|--:|---|
| Account | 56 | 112 | 27 | Sums by lifetime and three sequence numbers, which make bulk closes take constant time |
| Position | 36 | 80 | 27 | Claims by lifetime, collateral |
| Open order | 48 | 96 | 29 | Fill totals, limit price, client |

The least counts only what every row needs, in whole machine words or halves, and no index. With a 5-byte index entry, 50,000,000 accounts, 100,000,000 positions and 20,000,000 orders would
take 8.2 GB. They take 20.2. **Narrower rows were not built:** the rare columns would move to side tables, which brokerage traffic uses for most orders, at one more miss each.

## What each change gained

A Xeon VM with a load average of 25 to 40, one run each, so differences below a third mean little. `benchmarks/run-storage risk DIR --brokerage --accounts 10000000 --open-orders 4000000`:

| | Heap, from [an earlier run](broker-rules.md#memory) | Off the heap | Also chunks on four threads |
|---|--:|--:|--:|
| Load of 34,000,000 rows | 14 s | 9.4, 13.1 s | 4.8 s |
| CPU time of the loading thread | | 9.1 s | 3.1 s, half of it reading and verifying |
| CPU time of the writer for 60,000,000 requests | | 21.6 s | 18.9 s |

**Wrong guess: encoding rows directly would halve the writer's time.** It waits for memory: a changed row costs its block's cache misses, whatever the encoding.

`benchmarks/run-storage tables DIR 30000000` inserts 2,000,000 rows per second. An insertion that splits a bucket took 80 us, and 24 of 30,000,000 took over 0.2 ms, up to 3.4 ms,
on a machine with more runnable threads than cores. The table had 108 resident bytes per row of 80.

| Rows changed | Written of 1,096 MB | Time, with the pacing of the first 24 MB |
|---|--:|--:|
| None | 4 MB; 34 MB with 32 stripes | 0.12 s |
| 1% | 29 MB | 0.69 to 0.75 s |
| 10% | 231 MB | 1.8, 2.0 s |

## The limits

They provided for every table being full, for a control per account, and for copies of a quarter of all rows: 240 bytes per order, and accounts got at most half.

| Option | Assessment |
|---|---|
| One budget for all tables, by their logged row counts | Not built. It wastes least, but orders could starve accounts, and no checker could predict a rejection |
| **Configured accounts first; no share for copies; controls borrow from positions** | 191 bytes per order, and 382 per account with two positions. The copies use what the smaller tables leave, at least 11% |

Accounts that do not fit still get half, because a release allowed sparse numbers up to 10^9. They keep a higher limit that was logged before, since its rows may be in use.
