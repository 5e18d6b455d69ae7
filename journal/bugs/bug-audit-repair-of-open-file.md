# The repair of one flipped bit made `audit` crash

**Found by** an independent tester (a model).

**Cause.** The scrubber truncated the file that the writer had open. The writer then added a second footer at the old length, and the
reader took the inner footer for an empty block.

**Fix.** Appending, writing a footer and excluding a part now share the store's lock, and the first two happen only if the store still
has the writer's description of the file. A footer in the place of a block is damage, so the files of the previous release are repaired.

Three related faults were fixed with it. Damage in a growing file was not excluded, because its description had changed. An unreadable
file kept the record from opening, and ended an export. A deleted file was noticed only by the next pass. An unreadable part now becomes
a gap without any change to its file, and is taken back if it becomes readable before a peer has supplied it.

**Cost.** One directory listing per second.

**Tests.** `RecordScrubberTest`, `RecordCursorTest`, `RecordStoreTest.opensWithAGapForAnUnreadableFileAndReplacesIt`.
