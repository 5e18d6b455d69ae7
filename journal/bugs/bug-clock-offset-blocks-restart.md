# A clock offset makes a sequencer's restart an outage while a machine is down

**Found by** an independent tester (a model), on real processes. It is open.

**Symptom.** One of three machines is down, and the clocks of the two others differ by 3 s. One sequencer process restarts with an intact disk and proof. The partition refuses
every request until the machine returns or an operator runs `trust-disk`. No answer is wrong.

**Cause.** After a sequencer's absence, a quorum of two needs two witnesses whose clocks agree within 2 s (`WitnessRequirement`). A clock that is behind is the only trace of a machine
that has [resumed from a memory snapshot](bug-reverted-machine.md) with its clocks.

**The attempt.** A prototype compared the clocks only after an isolation, and not after a restart. The partition then continued. But in
`waitsForTheHolderIfASequencerRestartsBesideAResumedMachine` it replaced a committed entry, so the prototype was discarded.

**Why an offset must be able to stop the group.** From T to T + 3 s, machine C receives nothing, and its sequencer restarts.

1. At T, machine A fails. B and its clocks are suspended for 3 s.
2. At T, a memory snapshot of B is taken. A and B acknowledge a request. At T + 3 s, A fails and B resumes from the snapshot.

In both, B has its state of T and a clock that is 3 s behind, and C has the same state. Whatever serves in the first history loses the request in the second.

**What this proof does not cover.** An offset that is older than the absence, as the tester's was, could be told from a revert. The witnesses would have to keep each other's offsets from the last time that
a leader served, and the check would compare the change. That needs new messages, and a rule that keeps a resumed machine from renewing those offsets. It was not attempted.

**Cost.** Availability with one machine down depends on clocks that agree within 2 s.

**Tests.** In `RevertedMachineTest`, `continuesWithoutAMachineAfterASequencerRestartWithAClockOffsetOfThreeSeconds` is expected to fail. The same case passes with an offset of 1 s.
