# One foreign `witness` file stopped a partition

Found by a review of the journal and the code (a model). A replica that started with the `witness` file of another cluster or
partition named an entry that no log had, so every leader gave up its view.

**Cause.** The file did not say to which log it belongs. `owner-info` catches only the copy of a whole directory.

**Fix.** The file ends with the cluster ID and the partition, and a replica ignores that of another. A file of an earlier version
has neither, and still counts.

Ignoring a single contradiction was rejected: one replica may be the only evidence of [two old disks](bug-reverted-machine.md).
So a file from a diverged copy of the same cluster still stops the partition. It is exactly what a lost history leaves behind.

**Cost.** 12 bytes per file.

**Test.** `RevertedMachineTest.ignoresTheWitnessFileOfAnotherPartition`.
