# Any log from before an upgrade excused a late audit record

**Found by** a review of the journal and the code (a model).

**How it showed.** With all but the first 32 KiB of the `pre-upgrade` segments zeroed, `backup` printed "complete and verified".

**Cause.** `backup` and `restore` only checked that a segment file existed.

**Fix.** Both replay that log as `audit` does. Its rows must be consecutive from before the previous trading day, and the audit record's
first entry must continue their hash chain. Checking only the chain would be faster, but a trimmed log yields no rows without snapshots.
If the proof fails, `backup` replaces the copies that differ from the local files and tries again; an independent tester (a model) found that missing.

**Cost.** Until two days have closed after an upgrade from `4346c72`, each `backup` and `restore` replays the old log, with the memory of
all three stages. If that release had discarded rows of the two days, `backup` exits with 1 until then, with the state saved.

**Test.** `UpgradeTest.backupFailsIfTheOldLogEndsBeforeTheAuditRecord`.
