# After a restore, `audit` exported the lost history from the archive

**Found by** an independent tester (a model). A restored cluster continued the old archive. `audit` exported 36,000 lost deposits as accepted, none of the new ones,
and exited with 0.

**Cause.** The cursor took the file with the lowest first sequence number, and never compared it with the files that it overlapped.

**Fix.** `HistorySelection` starts at the sequencers' own files, and follows the hash chain backwards into the archive, taking only the part of each file that leads there.
No chain crosses a gap, and a restore often leaves one, because it copies only two days. So archived names now include the cluster ID, and `restore` records its origin. A
file before a gap counts if this cluster archived it, or the original did and it ends by the restored sequence number.

A directory per cluster ID was rejected: it hides the shared history, and an accepted data loss keeps the ID.

**That was not enough.** Names prove nothing after a data loss, so a [later fix](bug-audit-unproved-history.md) removed the rule for files before a gap.

**Cost.** Each `audit` reads one or two blocks of every archived file. Archived rows beyond the end of the sequencers' own files are no longer exported.

**Test.** `ArchivedHistoryTest`.
