# The example router stopped for good, or stalled

**Found by** a review of the journal and the code (a model), and the stall by an independent tester (a model).

**Causes.** It could not tell whether a fill of an expired day had been reported, and threw. It also threw at a fill that overflows, and
started at sequence number 1 without a position file. After an outage it slept 100 ms for each refused fill, one after the other.

**Fix.** Any earlier report of a fill follows the saved position in the feed, so the router searches there, and otherwise reports the fill
on a later day. It prints an overflow and continues, starts at the oldest retained event, and repeats all pending fills in one round.

Undated fills were not used instead: an ID that conflicts on one day is free on the next, so a restarted router would report the fill
again without its suffix.

**Cost.** One more read of the feed since the saved position, at most once per trading day. `Router`'s constructor takes the `FeedAccess`.

**Tests.** `RouterTest.reportsOldFillsOnceAndContinuesAfterAnOverflow`. The stall has only the tester's script.
