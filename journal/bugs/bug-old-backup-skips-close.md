# A restored backup of an older release skipped a scheduled close

**Found by** an independent tester (a model).

**How it showed.** A backup of `5851d0f4` was restored after its day's scheduled close. The day stayed open, and its orders
did not expire.

**Cause.** That release logged no schedule, so a past close is owed only if it follows the log's last request. A restored
log has no entries, so that time was unknown.

**Fix.** `restore` writes the schedule of the backup's `cluster.toml` into the restored snapshot, if the day's close follows
the last audit row. Without an audit record it uses the modification time of the backup's `sequencer` directory. Passing
only the time to the leader was rejected: a schedule that is added after the restore would then close the day at once.

**The same mistake elsewhere.** After an upgrade in place, a request and a change of leader before two clocks agreed also
lost the close. The first leader now logs the schedule without waiting for the clocks. `rebuild` changes no sequencer state.

**Limits.** These follow from the code. The first three delay a close, which `end-of-day` makes up.

- `5851d0f4` restored the backup, but never started the cluster. Its log has no timestamp.
- The backup has no audit record, and was copied after the close without its modification times.
- A log of `4346c72` has no dates, so its first leader still needs the clocks. That upgrade begins with `end-of-day`.
- A schedule in the backup's `cluster.toml` counts as in effect, even if the sequencers had not been restarted with it.

**Cost.** No format changes.

**Tests.** `RestoreTest.addsTheScheduleToTheSnapshotOfAReleasedBackup`, and in `TradingDayPolicyTest`
`restoredLogOwesOnlyACloseOfTheScheduleThatWasInEffect` and `laterLeaderMakesUpTheCloseIfARequestPrecededTheAgreementOfClocks`.
