# One reverted machine erased acknowledged requests

Found by a review of the journal and the code (a model). The manual described both cases as limits.

## How it showed

Each case ran once on 5851d0f4, on real processes in three network namespaces. C is absent, A and B acknowledge a deposit,
A is killed, B is reverted, and C returns.

| Case | Result |
|---|---|
| B's four nodes are restored with their proofs. A's machine is down | B and C served. The retry of the deposit was executed again, and A's sequencer exited when it returned |
| Only B's sequencer is restored. All replicas restart with an older `witness` | The same |
| B's machine resumes from memory, and C was the paused leader. A's machine is down | The same: two deposits got sequence number 18 |
| Only the sequencers are resumed, paused and killed | The replicas stalled and nothing was lost, but C's sequencer was down at the end |

The machine had no tool that restores a process. A stopped process stood for the snapshot, while a copy of it ran in a
second namespace with the same address. `SimulatedNode.forkFromSnapshot` does the same.

## Cause

- A replica that named any older entry confirmed the log, although it might have forgotten a newer one.
- Without a restarted member, silence confirmed the log after 100 ms. One contradiction was ignored.
- A member that only resumed was never checked, nor was a view after its start.

## Fix

Two replicas of each stage have received an acknowledged entry. So any two replicas of one stage that have forgotten nothing
name that entry or a later one, and every quorum of two needs such a pair (`WitnessRequirement`).

- A witness is stale after a start or a pause of 2 s. A serving leader makes it current: it finds the witness's entry in its log,
  and returns its commit index with the witness's random token. Until then neither the witness nor its file advances, so
  a wrong log cannot overwrite the evidence.
- One contradiction stops a view. Witnesses also report every 100 ms, so a leader gives up a running view when a replica
  returns with an entry that two old disks have lost.
- A sequencer that was paused for 1 s takes a new incarnation and joins its view again. It counts only statuses that name that
  incarnation, because the others may come from its snapshot or its socket buffer. One that was cut off for 1 s joins again too.
- A resumed machine either sees its wall clock step, which is a pause, or its clock is behind. So after any absence the two
  witnesses' clocks must agree. A plain failover compares no clocks.
- `trust-disk` waives the need for current witnesses, for one start. It waives no contradiction.

## Options that were rejected

| Option | Why not |
|---|---|
| An exact `witness` in `/dev/shm`, written before each batch | The snapshot reverts it too |
| Bind the proof to its inode or change time | It detects a copied file, and no snapshot of a machine |
| Two witnesses outside the suspect sequencer's slot | It also stops the group when only a sequencer's process restarts beside a dead machine |
| Any silence makes a witness stale | A network partition beside a dead machine would need an operator |
| A witness detects a conflicting batch itself | The sequencers withhold batches that the order stage has already applied |

## Histories that no node can tell apart

**Why a restart beside a dead machine must wait.** At time T, C is cut off from A and B.

1. At T, A's machine and B's processes are killed. Later B's processes restart, and C is reconnected.
2. At T, a snapshot of B is taken. A and B acknowledge a request. A is killed, B is reverted, its processes restart, and C is reconnected.

B's memory and disks hold the state of T in both, and C has received nothing in both. Whatever serves in the first history
loses the request in the second. The same holds with a pause in place of the restart.

**It does not help that A has long been down.** An independent tester (a model) killed A, let B and C serve, and then paused B for 3 s.
The two histories above do not cover that, because A fails only at T. Let A be silent and let B and C serve until T. From T to U, C hears nothing.

| History | From T to U | Expected |
|---|---|---|
| Pause | B is paused, or stopped | B and C serve after U |
| Return | C is cut off. A returns | A and B serve before U: by themselves if A was only cut off, and otherwise after a truthful `trust-disk` |
| Revert | As in Return, and A and B acknowledge a request. At U, A fails and B is reverted to T | Nobody serves without that request |

Revert equals Return until U, so any protocol that serves in Return acknowledges the request. At U, B has its state of T and the same clock in Pause and in Revert,
and C has received nothing in either. So any protocol that serves in Pause loses the request. A protocol can meet only two of the three rows. Only
a fourth party that takes part in every acknowledgement, or a counter that no snapshot reverts, could tell more. Gateways are no such party, because the one
that got the decision may have failed with A.

**The attempt.** A prototype gave up Return instead. After 1.5 s without A, B and C recorded an incarnation for it that forces it to recover from both.
Two members with that same record then needed no current witnesses, and `trust-disk` overrode it. In `RevertedMachineTest` the pause and the restart then resumed by
themselves. But `continuesIfAMachineIsReconnectedWhenAnotherFails` stopped for good, and in `waitsForAHolderThatHasReturnedOnlyAfterTheSnapshot` a leader
started without acknowledged requests. The prototype was discarded, and both tests stay.

**A reboot while only a sequencer is down.** B's disk may then be an old copy. Current witnesses on A and C would show that it lacks no *acknowledged* entry.
But A's sequencer may have committed one more entry with B just before it failed, whose datagrams were lost or are still in flight. That looks the same, and a new view would
put another entry at its index. So B waits for both peers.

**What remains.** Again C misses everything from T on.

1. At T, A's machine fails. B runs on, and C hears from it again within 2 s.
2. At T, a memory snapshot of B is taken. A and B acknowledge a request, A fails, and B resumes from the snapshot, all within 2 s.

The first is a plain crash with some packet loss, and must fail over within 1 s. B and C have the same state in both, except for
an offset of B's clock that is within the normal error of clocks. A longer revert is hidden only if C's clock is wrong by the same amount.
`RevertedMachineTest.losesNothingIfAMachineIsRevertedByLessThanTwoSeconds` shows the second history, and is expected to fail.

## Cost

- While one of three machines is down, a restart of all nodes of another, or its pause for over 2 s, stops the partition until the first returns or
  an operator runs `trust-disk`. So does a restart, pause or isolation of a sequencer while the two machines' clocks differ by over 2 s.
- One replica with a wrong entry stops the partition, until its `witness` is deleted. The sequencers' log names it.
- A leader that is paused for 1 s, or whose clock steps forward by 1 s, gives up its view, even if its peers were paused too.
- Each replica adds 40 bytes to a report every 100 ms. The request path is unchanged. The messages changed, and no file did.

## Tests

With the fix, all four cases kept the deposit on real processes. The first needed two runs: in one, at a load average of 131, the only retry
was refused before A had started, so the script now repeats a refused retry.

`RevertedMachineTest` and `WitnessCheckTest`. `FailureDetectionTest.pauseOfAllMembersChangesNoView` paused all members for 2 s. It now
pauses them for 0.9 s, over twice the longest timeout, and a second test expects exactly one view change after 2 s.
