# A gateway process that was fenced during a pause fenced the survivor

**Found by** an independent tester (a model).

**Symptom.** The newer of two processes held one partition, paused, and was fenced there. On resuming it replaced the older
one in the other partition, so both exited.

**Cause.** It acted on one partition's status before that of the other had shown that it was fenced.

**Fix.** A process that may hold another partition waits for 1 s of its own running time before it replaces a holder that
opened after its start. A first version delayed every process, so that a newer one yielded where a test expects it to stay.

**The bug remains** if it cannot reach the partition that fenced it for that second.

**Not chosen.** Waiting for every open session to be confirmed: a partition that is down would block the others. Yielding
to any holder that opened later: two processes that each won one partition would both yield. Neither was built.

**Cost.** That takeover is 1 s later, and the older process stays if it has served for 5 s by then.

**Tests.** `OpenGuardTest.aProcessThatWasFencedInAPauseDoesNotFenceTheSurvivor`.
`aFencedProcessThatStaysCutOffDoesNotFenceTheSurvivor` is expected to fail.
