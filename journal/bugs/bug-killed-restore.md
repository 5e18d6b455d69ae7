# A killed restore blocked its repetition

**Found by** a review of the journal and the code (a model). It left a copy of the cluster, with keys. In an existing `DIR`, the next restore then failed with "not empty".

**Cause.** The staging directory had a random name, and only the process itself deleted it.

**Fix.** It has a fixed name and a lock. The next restore into `DIR` deletes its content.

**Cost.** None in speed. A kill between the four final renames into an existing `DIR` still needs that directory emptied. No command accepts it, because `cluster.toml` moves last.

**Tests.** `RestoreTest.deletesWhatAKilledRestoreLeft` and `keepsTheFilesOfARunningRestore`.
