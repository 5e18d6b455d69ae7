# A logout deleted the proof of a running sequencer

Found by a review of the journal and the code (a model). Logind's `RemoveIPC` deletes an ordinary user's files in `/dev/shm`. The sequencer kept
writing to the deleted file, so its next restart counted as a reboot, and was an outage while another sequencer was down.

**Fix.** A sequencer looks for its proof once a second, and writes it again from memory, into a directory with the same checks as at its start.
A proof that is lost while its sequencer is stopped still counts as a [reboot](bug-reverted-machine.md#histories-that-no-node-can-tell-apart).

**Cost.** One listing of a directory in memory per second.

**Tests.** `RecoveryTest.runningMemberRestoresItsDeletedProof` and `NodeStorageTest.restoresADeletedProofDirectoryWithItsOwner`.
