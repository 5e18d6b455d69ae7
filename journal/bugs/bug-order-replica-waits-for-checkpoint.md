# A restarted order replica waited for a checkpoint that never became stable

**Found by** a review of the journal and the code (a model). The manual listed it as a limit.

**Cause.** An order replica may start from a checkpoint that is not stable yet. Its disk may have held one of the two copies of the stable
one, so it became live only once that was superseded. Two full or stalled disks in another group prevent this.

**Fix.** After 5 s it copies the stable checkpoint in the background, and is live once it has it.

**Not fixed.** Two completely full disks of a group still make the partition refuse cancels in the end. A cancel is acknowledged only when
two sequencers have stored it, and the log is trimmed only at a checkpoint that two nodes of every group have stored. A reserve file
would postpone that, but a program that fills the disk takes the released space too. Two full order or reply disks have that effect once the replicas' buffers are full,
because a cancel's ID and decision must be kept for its retries. `FullDiskTest` has an expected failure for each of the three groups.

**Cost.** One further transfer, of the files that the two checkpoints do not share.

**Test.** `CheckpointSelectionTest.orderReplicaCopiesTheStableCheckpointIfNoLaterOneBecomesStable`.
