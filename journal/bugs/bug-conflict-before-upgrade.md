# A conflict of an older release is executed on a later day

**Found by** an independent tester (a model). It is open.

**How it shows.** `5851d0f4` rejects an undated withdrawal as `id_conflict`. After the upgrade and a close, its unchanged retry is executed.

**Cause.** Only the current rules [record a conflict](bug-conflict-across-close.md).

**Why no decision rule can fix it.** Take two histories of the older release with one accepted request. In the first, the next sequence number
is the conflicting withdrawal, and in the second a retry of the accepted request. Neither changes a table, so a later checkpoint has the same
entries for both. The withdrawal must not be executed in the first history. In the second it is a new request that reuses an ID with
other values, which both manuals promise to execute. Only the audit record differs, and it is no part of a stage's state, and `4346c72` has none.

The withdrawal is executed once, as it would be without the upgrade. Nothing was changed, so there is no cost.

**Test.** `EarlierRequestsTest.conflictFromBeforeAnUpgradeIsNotExecutedOnALaterDay` is expected to fail.
