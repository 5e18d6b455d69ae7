# A gateway process that was fenced during a pause fenced the survivor

**Found by** an independent tester (a model).

**Symptom.** The newer of two processes held one partition, paused, and was fenced there. On resuming it replaced the older
one in the other partition, so both exited.

**Cause.** It acted on one partition's status before that of the other had shown that it was fenced.

**Fix.** A process that may hold another partition waits for 1 s of its own running time before it replaces a holder that
opened after its start. A first version delayed every process, so that a newer one yielded where a test expects it to stay.

**Second fix.** The bug remained if the process could not reach the partition that had fenced it, or if the survivor had opened
before its start. Each session now has a `SessionLease`, which the leader's statuses renew, and which lasts for half of the
silence after which an older process takes over. While another partition's lease is expired, a process replaces no running
holder, unless it has already decided to replace that holder elsewhere.

**Not chosen.** Waiting for a silent holder too: a partition that is down would block the others. Yielding
to any holder that opened later: two processes that each won one partition would both yield. Neither was built.

**Cost.** That takeover is 1 s later, and the older process stays if it has served for 5 s by then. With an expired lease, a
running holder keeps its partition until the lease is renewed, and a killed one is replaced about 2 s later.

**What remains.** A process has opened partition 1 and cannot reach it. In partition 0 it finds a holder that stays silent.

1. That holder was killed, and partition 1 is down.
2. That holder has fenced it in partition 1, and is now paused or cut off from partition 0.

It receives the same messages in both, because partitions exchange none. It must take partition 0 in history 1, or one partition's
outage would stop another. So it does in history 2, and both processes exit. No answer is wrong, and either can be restarted.

**Tests.** In `OpenGuardTest`: `aProcessThatWasFencedInAPauseDoesNotFenceTheSurvivor`,
`aFencedProcessThatStaysCutOffDoesNotFenceTheSurvivor` and `aFencedProcessDoesNotFenceASurvivorThatOpenedBeforeItsStart`.
`aFencedProcessDoesNotFenceAPausedSurvivor` is expected to fail.
