# The peers ignored a reverted sequencer that showed as active

**Found by** an independent tester (a model), in 2 of 2 runs on real processes.

**Symptom.** A snapshot paused a machine for over 1 s, and the machine was later reverted to it, with its disk and `/dev/shm`. All 12 nodes became `active`, but the crash of
one other machine then stopped the partition. In a fault run the sequencer stayed `recovering` instead. Nothing was lost.

**Cause.** The snapshot held incarnation k. The sequencer took k + 1 after the pause, and again after the revert. Its status numbers had restarted, so the peers dropped its statuses
as reordered. One restart between the snapshot and the revert had the same effect. A peer that had restarted too accepted the statuses, and only the witnesses then checked the log.

**Fix.** The low 16 bits of an incarnation are now a tag from the clock's microseconds, and a restart increments the bits above them (`Incarnations`). Peers disregard a known restart count with
another tag. The member then withdraws its proof and recovers from both peers, as it already did if they knew a higher count. The first incarnation after an upgrade exceeds the stored one, so no format changed.

**Rejected without an attempt.** A random increment, or a status number from the clock, would let the reverted member vote without the handshake whenever its new value is the higher one.

**Cost.** After such a revert the sequencer needs both peers, as after a reboot.

**What remains, by reading.**

- One such revert in 65,536 repeats the tag too, and behaves as before. One more restart repairs it.
- A process that resumes from memory, with clocks that do not step, keeps its incarnation. The peers drop its statuses until their numbers have caught up, or its clock steps forward by 1 s.

**Tests.** `RecoveryTest.revertedMemberThatRepeatsARestartCount*` and `MembersTest.repeatedRestartCountIsFencedWithALowerOrHigherTag` fail without the fix. The tester's script passed in its one run with the fix.
