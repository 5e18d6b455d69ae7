# A witness that returned late was not compared

**Found by** a review of the journal and the code (a model).

**Cause.** An entry that had left the sequencers' cache of 16 MiB counted as equal. The leader confirmed its witness, which then overwrote the only evidence of a lost history.

That could hide a loss, but not cause one. The log's entry at that index is committed, and so was the witness's. They differ only if the group has already served without
the first, which takes two old disks, or an [undetectable revert](bug-reverted-machine.md), while this witness was down. The file of an earlier release is compared like any other.

**Fix.** Each sequencer reads that entry from its disk (`WitnessComparison`), and the leader confirms the witness only afterwards.

**What remains.** No sequencer has the digest of a trimmed entry, and a table of all digests would have no bound. Refusing such a witness would stop the partition whenever a replica
returns after a long absence. `rejectsADifferentEntryThatWasTrimmed` is expected to fail.

**Cost.** One read of up to 1 MiB per sequencer and late witness. A `witness` file that an operator forgot to delete after an accepted loss stops the partition for longer.

**Test.** `WitnessComparisonTest`.
