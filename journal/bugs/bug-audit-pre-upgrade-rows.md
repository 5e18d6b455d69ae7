# `audit` trusted the rows of a `pre-upgrade` directory

**Found by** a review of the code (a model), as the limit of an [earlier fix](bug-audit-unproved-history.md).

**How it showed.** With the log of another history in a running sequencer's `pre-upgrade`, `audit --to 100` exited with 0. A data loss that reaches back before the upgrade leaves such a directory.

**Cause.** Replayed rows were compared with the record only where both had the exported sequence numbers.

**Fix.** Their hash chain must lead to a proved record file. Otherwise they count like a sequencer's own rows before a gap. A machine without any record file still trusts its logs.

**Cost.** Two more reads of that log per `audit`, and one of a stopped sequencer's. Once the first record files are discarded without an archive, an export of valid pre-upgrade rows exits with 1.

**Test.** `UpgradeTest.auditFailsForPreUpgradeRowsOfAnotherHistory`.
