# A damaged audit file counted as a copy

**Found by** the simulator, in seed 1229. It flipped a bit on one sequencer, restarted it, and reverted the other two disks in turn.
`audit_complete` was 1, and the rows were lost.

**Cause.** A start reads only the header and footer of a complete file, and the sequencer then reported a whole record. A peer with an
empty disk was `active` on the strength of that report.

**A wrong first response.** The fault generator was changed to wait for a verification pass, because the product's pass took hours at
1 MB/s. That hid the loss. The generator is as it was again.

**Fix.**

- A record counts as a copy, for moves, for its peers' state and for `audit_complete`, only once the process has read or written all
  of it. That first pass runs at 32 MB/s. It no longer skips a file after an error that indicates no damage, such as a lack of descriptors.
- Damage can follow the verification. So a sequencer with a gap is `recovering` until it has copied the rows itself, whatever its peers
  report. With only the first rule, two erased disks in turn still lost rows.
- Passes follow each other after 2 s, not 10 minutes. The rate stays at 1 MB/s, so only records below 600 MB gain.

Verifying both peers again at each restart of the third was not built: the refill reads the only rows that matter. No node can know of
damage before it reads the block, so `audit_complete` can be 1 for up to one pass after it. Two other copies exist then.

**Cost.** After a restart, `active` waits for the refill: by calculation 0.9 s per second of downtime at 400,000 requests/s. A move, and
`audit_complete`, wait 31 s per GB after a restart. The sequencer votes and serves meanwhile.

**Tests.** In `AuditRecordSimulationTest`: `restartedSequencerCountsAsACopyOnlyOnceItHasVerifiedItsRecord`,
`losesNoRowIfTwoDisksAreErasedInTurnBesideSilentDamage`, `isIncompleteAfterARestartUntilItsDamageIsRepaired` and
`isIncompleteOrRepairedSoonAfterSilentDamage`.
