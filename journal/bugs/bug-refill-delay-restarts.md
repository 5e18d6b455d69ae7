# Changes of leader prevented refills

**Found by** a review of the journal and the code (a model).

**Cause.** The timers belonged to one view's policy. With a change of leader more often than `refill_delay_seconds`, a dead slot was
never refilled.

**Fix.** Every member keeps a `RefillSchedule` and updates it every 100 ms. A member that reaches neither peer counts no silence.
Logging the start of the silence would survive restarts of all sequencers too, but needs a new record, and such restarts are rare.

The first version mixed the monotonic clock with the policies' observed time, which `SlowSpareScenario` caught.

**Cost.** Twelve health lookups per follower every 100 ms.

**Test.** `SlotMoveTest.changesOfLeaderDoNotRestartTheRefillDelay`.
