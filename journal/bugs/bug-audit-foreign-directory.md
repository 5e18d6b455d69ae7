# `audit` read a data directory of the cluster before a restore

**Found by** an independent tester (a model). A spare kept `sequencer-1.g1` of the lost cluster, and then got the restored one's `sequencer-1.g2`. `audit` exported
5,000 lost deposits, none of the 100 new ones, and exited with 0.

**Cause.** It read every generation up to the current one, and trusted all files outside the archive.

**Fix.** It skips a directory whose `owner-info` names another cluster. Without that file, the [comparison of the hash chains](bug-audit-unproved-history.md) makes it exit with 1.
The reverse mistake is fixed too: the archive of a generation that only the original had was not read.

**Cost.** One small read per generation for each listing.

**Tests.** In `ArchivedHistoryTest`: `ignoresADataDirectoryOfTheClusterBeforeTheRestore` and `failsIfTwoSequencersHaveDifferentHistories`.
