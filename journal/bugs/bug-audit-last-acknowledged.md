# `audit` omitted the last acknowledged requests after a crash

**Found by** an independent tester (a model). After a kill of all nodes, nine of nine exports lacked the last deposit, and exited with 0.

**Cause.** A log records an entry's commit only in a later frame. The replay stopped there, and only printed a note.

**Fix.** The export must reach the last entry with a row in each stopped log, committed or not, and otherwise names the missing sequence
numbers. Queries and the cluster's own records at the end do not count.

Exporting those entries was not built: an entry can be in two logs and still be replaced by a later view, so its row could be wrong.

**Cost.** After a crash under load, an open range exits with 1 until the next start.

**Tests.** `AuditRecordTest.succeedsOnlyIfTheExportIsProvedComplete`.
