# `audit` succeeded without the newest rows if the log's segments were missing

**Found by** a developer (a model), while restoring assertions that an independent reviewer (a model) had asked for. All three stopped
sequencers had lost their segments and their newest audit file. `audit` covered 4,220 of 4,348 sequence numbers, and exited with 0.

**Cause.** A directory with any `log-*` file counted as a log, and logs without an entry proved that nothing followed the record.

**Fix.** Logs whose entries end before the record prove no end, unless the record ends exactly at their base, as after a restore.

**Cost.** Without the segments an open range exits with 1, even if the record is whole. The rows are still written. Files that were
all cut back to a consistent earlier state still equal an older copy of the directory, which is complete as of its time.

**Tests.** `StoppedLogsTest.doesNotTrustLogsThatLostTheirSegments`. `AuditRecordTest.failsForDiscardedRecordsUnlessTheArchiveHasThem`
expected exit code 0 for an open range without segments, and now expects 1.
