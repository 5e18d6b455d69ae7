# A move could discard a stage's last intact checkpoint

**Found by** a review of the journal and the code (a model), from [seed 314,726](../simulator.md), with the full disks as a further lead.

**Cause.** A restarted replica is live before it has read its old files, and the rules for a move counted it as a holder of the stable
checkpoint. They also fenced a healthy node beside a peer whose disk was full, which left the group without stable checkpoints.

**Fix.** Replicas report whether they have written or read every file of their checkpoint. A silent node's slot needs one such holder.
A running node needs both peers verified, and with free disk space, unless it is a replica that leaves a low disk itself. A replica that
cannot catch up in an unavailable partition verifies after 5 s, because two dead peers would otherwise never be replaced.

At first the replica stayed `active`, because it answers correctly and 25 GB take 13 minutes. An operator who then erased a second disk
lost the stage. Now `status` reports it as `recovering` until it has verified its files, or both peers hold a verified stable checkpoint.
The second case keeps the usual rejoin as short as it was.

**Cost.** After a restart of its peers, a move waits for their verification, at 32 MB/s. After a restart of a whole stage, so does
`active`, although requests are served. The replica report has one more byte.

**Tests.** `ReplacementRulesTest`, `FileScrubberTest`, `SlotMoveTest.healthyReplicaStaysBesideAPeerWithAFullDisk`,
`StatusSimulationTest.replicaWithCorruptFilesIsActiveOnlyOnceAnotherDiskMayBeErased`.
