# A late sequencer kept the audit rows of a lost history

**Found by** a review of the code (a model), and shown in the simulator only.

After an operator had accepted a data loss, a sequencer whose record held the lost rows kept and served them, if it started after the
log had been trimmed past them.

**Cause.** A starting sequencer compared the end of its record with its log, and took an end before the log for correct.

**Fix.** It compares such an end with its peers' records, and removes blocks until they agree. An end just before the log is compared with
the digest of the log's base. The first attempt waited for the next entry instead, so a restored cluster stayed `recovering` until its
first request. An independent tester (a model) found that, and `BackupTest` now checks it.

**Cost.** A sequencer that was absent for two checkpoints opens its record one exchange later. It keeps the end unchecked if a peer has
discarded those rows and the other gives no verdict, or after 10 s without one. Waiting for good was not built: all three records can end
before the log, and then none would open.

**Tests.** `AuditRecordSimulationTest.removesRowsOfAnotherHistoryAlthoughTheLogIsTrimmedPastThem`.
