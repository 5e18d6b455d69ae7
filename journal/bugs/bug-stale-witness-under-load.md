# After a restart at peak load, the leader's machine had no failover

**Found by** a developer (a model), with `run-leader-faults 3 4` at 400,000 requests/s. The leader's machine was paused 13 s after another machine had restarted, and 5 s after
its readmission. In five of five such pauses there was no new view until it resumed 3 s later, and 1,200,000 requests were refused. No answer was wrong.

**Cause.** A restarted replica's witness is stale until the leader has found its entry in the log. An entry that has left the cache of 16 MiB must be read from the disk, and only a tick started that read.
A busy leader has no tick, because each status postpones it. So all three witnesses of that machine stayed stale, and the next view lacked two current replicas of one stage.
A kill would have had the same effect, until the leader's machine returned. Nothing in `status` showed it.

**Why no test found it.** At 20,000 requests/s ticks occur. The independent check's fixed schedule, at 75,000/s, passes with the bug.

**Wrong guess:** the restarted replicas had not caught up. That causes equal refusals, and did on an overloaded host, but with a new view.

**Fix.** A stale report starts the read itself. One run of the same scenario then had three such pauses, with new views after 27 to 38 ms and no refusal.

**Test.** `WitnessComparisonTest.readsTheEntryOfAStaleWitnessWithoutATick`.
