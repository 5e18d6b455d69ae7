# A failed disk with free space counted as healthy

**Found by** an independent tester (a model). Replicas on a file system that returned EIO for everything stayed `active`, and a slot moved to a spare with such a disk.

**Cause.** A failed checkpoint was only logged and counted, and a spare checked only its free space.

**Fix.** A replica exits once its checkpoints have failed for 15 s despite free space, so `status` shows the fault. It does so only at the moment when
another checkpoint becomes stable, which proves that both peers work. A spare writes its slot table when a leader first asks it, and declines if that has failed.

Counting such a replica as low on disk was not built: after a repair, orders would be refused until the next checkpoint.

The first version also counted the failures of a full disk, so replicas exited once it was freed. Another independent tester (a model) found that, and that the restarted replica
stayed `recovering` and so got no spare. A replica that cannot write a file despite free space now fails at its start.

**Cost.** A stage loses a replica that could still compute. A spare whose write is slower than the leader's next request is still chosen.

**Tests.** `FailedDiskTest`, `HostAgentTest.reservesNoSlotOnADiskThatFailsWrites`.
