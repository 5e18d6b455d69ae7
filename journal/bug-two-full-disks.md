# Two full sequencer disks stop cancels

**Found by** a review of the journal and the code (a model). **It has no fix.**

The manual said this of every group. In the simulator, two full disks of a stage do not stop cancels: only checkpoints fail, and the log
grows. Two full sequencers continue in their preallocated segments, which lasted for about 7,000 requests at 2,000 per second, because each batch
takes at least 4 KiB. The reserve that `up` preallocates on a large disk comes on top, and was not simulated.

**Why no fix exists.** An answered cancel must be on two sequencers' disks, and with two of three full, one of those is full. A reserve of any size
only postpones that. Reusing it means trimming the log, which needs two audit records to hold its rows, and they need space too. Answering from one
disk would let a single further fault reopen a cancelled order.

New orders are refused from `min_free_disk_mib` on, so only cancels, fills, queries, commands or another program can fill the rest.

**Cost.** Nothing changed in the product. The partition refuses every request until one of the two disks has space again.

**Tests.** `FullDiskTest`, whose case for the sequencers is expected to fail.
