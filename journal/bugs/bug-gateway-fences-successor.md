# A replaced gateway process fenced its successor

**Found by:** An independent tester (a model).

**Symptom:** A gateway started during an outage, and then hung. When it resumed, the healthy process that had replaced
it exited with 3.

**Cause:** An opening session adopted every newer session number for its compare-and-set, however late.

**Fix:** The leader's status has the age of the session. A number that a process first sees over a second after its
start is replaced only on a leader's status. If the holder is younger than the process and sends messages, the process
counts as fenced. It replaces a younger holder that stays silent, which may have exited.

**Not chosen:** Treating every later number as a successor's needs no new field. But a process that starts in an outage
may hear first from a sequencer that lags, and would then yield to its predecessor. The time since a new leader
inherited a session has the same fault, as has the time since a restarted member replayed the opening.

**Second fix:** At first an inherited session had no age, so the bug remained if the leader changed between the
successor's start and the resumption. The replicated state now keeps the log's timestamp of each opening, and a new
leader subtracts it from the cluster's time. No gateway's clock takes part.

**Cost:** 8 bytes per status, and per open session in a sequencer snapshot. A delayed process waits about 2 s for a
successor that was killed. If two sequencers' clocks step together before a change of leader, the ages are wrong by that
step, and the other of the two processes may exit. A session from a snapshot of an earlier version counts as old.

**Tests:** `OpenGuardTest.aDelayedProcessDoesNotFenceItsSuccessor`, and its variant with a change of leader. They use a
fake partition, so `SessionProtocolTest.reportsTheAgeOfASessionAfterARestartOfAllMembers` checks the real sequencers. It
failed without the second fix.
