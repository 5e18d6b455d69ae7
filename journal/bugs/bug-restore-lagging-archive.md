# A restore omitted rows that a lagging archive lacked

**Found by** a review of the code (a model), as the limit of an [earlier fix](bug-restore-archive-gap.md).

**How it showed.** With a failing archive, the sequencers and the backup had day 1 after three closes. After a restore, `audit --trading-day 1` exited with 1.

**Cause.** `restore` assumed that a sequencer retains at most `log_retention_mib` of earlier days.

**Fix.** `backup` stores the oldest sequence number from which a sequencer's record has no gap, and `restore` copies back to it. Without that file, as in older backups, it uses the configured size.

**Cost.** A few more fetches per backup. A restored record is as large as the original's largest.

**Test.** `BackupTest.restoresTheUnarchivedRowsAndTheRequestIdentitiesOfEarlierDays`.
