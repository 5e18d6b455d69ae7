# `audit` exported lost rows that a gap separated from the record

**Found by** a review of the journal and the code (a model), as the limit of an [earlier fix](bug-archive-after-restore.md).

**How it showed.** On real processes, a cluster archived rows, lost them when all disks returned to an old copy, and ran on. With the newer archived files
removed, `audit` exported 10,649 lost deposits as accepted, and exited with 0.

**Cause.** Before a gap, a file counted because of its name or its directory. A data loss keeps both, and earlier releases wrote no cluster ID. The
sequencers' own files and the archived log segments of `4346c72` were not checked at all.

**Fix.** Only a hash chain counts: to the newest own file, or into a stopped or pre-upgrade log. Other archived rows are omitted, and other own rows
make the exit code 1. `--include-unproved` keeps an archive with a gap readable, and exits with 1. `restore` now copies the earlier days that the
original may not have archived yet, so it leaves no gap itself. Its `restored-from` file is gone; a second restore had forgotten the first one's.

| Option | Verdict |
|---|---|
| A new name for the history after each data loss | Not built: the procedure changes one sequencer, and two old disks change none |
| Compare times or views across the gap | Wrong: lost rows are older than what follows the gap, as valid ones are |
| A list of archived digests in each data directory | Not built: it is lost with the disk, whose loss causes the gap |

**A regression of the fix.** An independent tester (a model) found that a file which moved to the archive during the selection broke the chain, so valid rows
gave exit code 1. The selection is now repeated after a new listing, and keeps what it has proved. `RecordCursorTest` checks that.

**Cost.** Valid rows before a gap need the option, or a copy of the missing files. Each `audit` reads a few blocks of the sequencers' own files too, and
with a gap also the stopped logs. A restore copies up to `log_retention_mib` more per sequencer.

**Limits.** The chain is compared where files meet, and entry by entry only in the exported range. A node's `pre-upgrade` directory got [its own proof](bug-audit-pre-upgrade-rows.md) later.

**Tests.** `ArchivedHistoryTest`, `ArchivedLogTest`, `RecordUpdaterTest.extendsAChainByTheRetainedEarlierDays`.
The two negative cases of `ArchivedLogTest` fail with the proof and the comparison of times removed.
