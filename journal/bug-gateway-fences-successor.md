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
inherited a session has the same fault. So an inherited session has no age, and **the bug remains** if the leader
changes between the successor's start and the resumption. Only an opening time in the log would fix that.

**Cost:** 8 bytes per status. A delayed process waits about 2 s for a successor that was killed.

**Test:** `OpenGuardTest.aDelayedProcessDoesNotFenceItsSuccessor`. Its variant with a change of leader is expected to
fail.
