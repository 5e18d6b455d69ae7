# Two full sequencer disks stop cancels

**Found by** a review of the journal and the code (a model). **It is postponed, not fixed.**

The manual said this of every group. In the simulator, two full disks of a stage do not stop cancels: only checkpoints fail, and the log
grows. Two full sequencers continue in their preallocated segments, which lasted for about 7,000 requests at 2,000 per second, because each batch
takes at least 4 KiB. The reserve that `up` preallocates on a large disk comes on top, and was not simulated.

**Why no fix exists.** An answered cancel must be on two sequencers' disks, and with two of three full, one of those is full. A reserve of any size
only postpones that. Reusing it means trimming the log, which needs two audit records to hold its rows, and they need space too. Answering from one
disk would let a single further fault reopen a cancelled order.

New orders are refused from `min_free_disk_mib` on, so only cancels, fills, queries, commands or another program can fill the rest.

**Cost.** Nothing changed in the product. The partition refuses every request until one of the two disks has space again.

**Tests.** `FullDiskTest`, whose case for the sequencers is expected to fail.

## The stages' buffers

A replica discarded its state when a flush failed, although its buffers had room for two more runs of IDs, or seven pages of decisions. So two full disks of a stage could stop the very
next cancel, and caused rewinds. `WriteQueue` now keeps such a write until the disk has 64 MiB free, and the stage continues until its buffers are full: for at least 2,000,000 further IDs.

| Option | Result |
|---|---|
| A ballast file that is deleted when the disk is full | The program that filled the disk takes that space too |
| Files that overflow into memory | It would pass the tests with buffers of 64 entries, but 64 MiB hold fewer real IDs than the buffers do, and one merge would use them up |
| **Wait in the existing buffers** | No further memory |

## A reserve for the stages

An order or reply replica now preallocates `reserve`, and a run, segment or page that fails on a full disk continues there, in blocks of 4 KiB. Unlike a ballast file, it is never
freed, so no other program can take it. It needs no format: a stage recomputes everything after its checkpoint, so the map of the blocks is only in memory. Before a manifest lists such a file,
the file is copied to the disk. `fallocate` extends it as the snapshot doubles, which writes no data. The two cases of `FullDiskTest` with buffers of 64 entries pass.

## Fewer writes for the sequencers

Each log write takes a block, so the preallocated segments last for a number of writes, not of requests. The leader now spaces its rounds by 20 ms while orders are refused for a low disk.
In the simulator, with 2,000 requests/s, the two spare segments of the default settings then last for over a minute, by calculation for five. The price is up to 20 ms per cancel in that state.

`cancelsAreDecidedWithTwoFullDisksInAGroup` still fails. Its log has room for 64 writes, and it asks for 18 s, so only a reuse of segments could pass it.

| Option for a reuse | Why it was not built |
|---|---|
| Trim the log when one audit record has the rows | Those rows would be on one disk, and the audit promises two |
| A durable reserve for the audit record and `log-base` | `audit`, `backup` and `trust-disk` read those files from the directory, and would find an old base whose segments have been overwritten. The leader would also need its followers' free segments, to keep room for the two checkpoints that free them |

A minimum reserve of 16 MiB, as the stages have, would pass that test. It was not added, because the default settings already keep 64 MiB, so it would change only the test's cluster.
