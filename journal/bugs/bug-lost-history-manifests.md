# Manifests of a lost history deleted a new checkpoint

**Found by** a review of the journal and the code (a model). A unit test confirmed it; it was not run on real processes.

**Cause.** A pending checkpoint is obsolete once the log has a later one, and any stored manifest up to the commit index counted as
such. After an accepted data loss, a manifest can name an index at which the new log has no checkpoint. All replicas of a stage
could then delete a checkpoint that they had reported, and that became stable.

**Fix.** Only a checkpoint that this process wrote or fetched supersedes another, and writing one forgets those with higher indexes.

**Cost.** After a restart, a superseded snapshot can stay on the disk until the next one is written.

**Test.** `SnapshotStoreTest.manifestOfALostHistoryDoesNotSupersedeANewCheckpoint`.
