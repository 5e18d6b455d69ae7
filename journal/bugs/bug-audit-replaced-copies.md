# Replacing sequencers' disks in turn lost audit rows

**Found by** a review of the journal and the code (a model). The simulator's seed 18 had shown it earlier, and its checker was then relaxed.

A sequencer with an empty disk was `active` as soon as it had the log. Erasing or replacing the next one at that moment, and then the
third, left no copy of the older rows.

**Cause.** Neither the status nor the rules for moving a slot knew about gaps in the audit record.

**Fix.** Each sequencer reports whether its record is durable through the stable checkpoint, and has no gap in the two days that a peer
might fill. A slot moves only if both peers report that. A sequencer is `recovering` unless it reports that, or both peers do. A new gap
withdraws the report at once, through a version number in the store.

| Option | Verdict |
|---|---|
| `recovering` until the own record is complete | Not built: every restart would wait for a refill at 13 MB/s, although two copies exist |
| Report `audit_complete` | Not built: after an upgrade no record has the earlier rows, so no slot could move for two closes |
| Remember in memory which gaps all three have | Not built: a restart while one sequencer is dead would block its replacement |
| **An empty file for each such gap** | Chosen |

Two of the first 700 seeds without the excuse failed:

- Seed 1026 lost days before the previous one, because a new record that began on such a day copied nothing older. It now copies earlier
  days while they fit its retention, and waits for them unless no peer has supplied anything for a minute.
- Seed 1229 lost rows to [silent damage](bug-audit-silent-damage.md), whose fix also made the rule for `recovering` stricter.

**Cost.** A second sequencer can move only after the first has its refill: over half an hour for a peak day. If a sequencer dies before
its peers have learned that it lacks their common gap, it cannot be replaced until that gap is older than the two days.

**Tests.** `AuditRecordSimulationTest.losesNoRowIfEachDiskIsErasedOnceThePreviousSequencerIsActive`. The simulator's checker no longer
excuses any gap.
