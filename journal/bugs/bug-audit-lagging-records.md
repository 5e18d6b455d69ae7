# Unwritable or lagging audit records lost rows

**Found by** a review of the journal and the code (a model).

If the records could not be written, held a checkpoint back for 5 minutes, or were 32 MiB of decisions behind, the log was trimmed and
the rows were in no record.

**Cause.** Each of the three limits preferred trading to the rows. A failing writer also dropped entries from its ring, and never synced
the blocks that preceded a failed write, although it later reported them as durable.

**Fix.** A sequencer reports a checkpoint only when its record is durable through it, and drops nothing. Its requests for decisions name
its durable index, and a reply replica overwrites only decisions that two records hold. It applies no further batch when its 32 MiB are
full. A failing record counts like a low disk at once, and all records do while half of that memory is in use. A record syncs after each
4 MiB of decisions, so a long replay cannot wait for a checkpoint that it has not reached. After a failed write or sync, the unsynced
blocks are read, verified and written again, because a repeated `fsync` can succeed without them.

Recomputing overwritten decisions by a rewind was not built: the replay would overflow the same memory.

**Cost.** With two failing records, orders are refused, no checkpoint becomes stable, and the log grows. Once cancels, fills and queries
have filled the 32 MiB, they are refused too. That last state has only a unit test.

**Tests.** `AuditRecordSimulationTest.keepsTheLogAndRefusesOnlyNewOrdersWhileNoRecordCanBeWritten`, `DecisionRingTest`,
`RecordStoreTest.syncsTheBlocksBeforeAFailedWrite` and `writesBlocksAgainAfterAFailedSync`.
