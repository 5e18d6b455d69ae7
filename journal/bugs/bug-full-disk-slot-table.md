# A full disk blocked moves and fences

**Found by** an independent tester (a model). A review of the journal and the code (a model) added the full target.

**How it showed.** With a full disk on the leader, `replace` timed out and no later slot moved. A node that was replaced because of its
full disk never exited.

**Cause.** A node acted on a slot table only after storing it, and a failed write had no callback.

**Fix.** Only a sequencer's fence of another sequencer needs the disk: it keeps the old and the new occupant from both forming a
majority. Every other table is in the log, and now takes effect after a failed write too, which is repeated every 10 s. A fenced node
exits in any case, and its supervisor does not restart a child that exited with 3. A machine below `min_free_disk_mib` accepts no slot,
because its supervisor might not store the table that starts the node.

A leader that cannot store a sequencer's fence for 3 s gives up its view, so that the other slots still move. That alone would not have
helped a replica with a full disk to reach a moved sequencer.

The new sequencer still could not vote until its full peer had space again. So each sequencer now allocates the table's temporary file at its
start and after each write, and overwrites it in place. A copy-on-write file system can still refuse that write.

**Cost.** A node that restarts before its write succeeds learns the table from its peers again.

**Tests.** `SlotOccupancyTest`, `HostAgentTest.reservesNoSlotOnAFullDisk`, `SlotMoveTest.leaderWithAFullDiskMovesSeveralSlots`
and `movedSequencerVotesBesideAPeerWithAFullDisk`.
