# One bad sector prevented a sequencer's start

Found by a review of the journal and the code (a model).

**Cause.** A read error in a segment, `log-vote` or `log-base` ended the start, although the peers repair a wrong checksum in the same block.

**Fix.** `RecordFormat.readBlocks` repeats a failed read block by block, and replaces each unreadable block by zeros. The first version stopped there, and so
took an unreadable last frame for a torn write. `LogScan` now counts any unreadable block after the intact frames as damage. A file that cannot be opened
still ends the start.

**Cost.** A bad sector in the unused part of a segment makes the sequencer recover from both peers.

**Tests.** `unreadableBlockIsDamageEvenInTheLastFrame`, `voteSurvivesAnUnreadableCopy` and `unreadableBaseIsDamage` of `LogStoreTest`. No real disk was tested.
