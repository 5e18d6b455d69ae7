# The backoff of an outage delayed the next failover

Found by a review of the journal and the code (a model), and shown in the simulator.

**Cause.** `ProgressTimer` doubles its timeout up to 6.4 s while views fail, and kept it for as long again after they worked. A leader that
sent heartbeats but committed nothing in that time was replaced too late.

**Fix.** Once a view has started, the timeout falls to twice the duration of that start, and at least 400 ms. A start has more syncs and round trips than a
commit, so a group with slow disks keeps the timeout that it needs. A plain reset would have made such a group change views for ever.

**Cost.** None is known.

**Test.** `FailoverTimeTest.failsOverInTimeJustAfterAnOutage`, which fails without the fix.
