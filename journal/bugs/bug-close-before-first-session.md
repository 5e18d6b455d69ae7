# A scheduled close just after an upgrade let a deposit execute twice

**Found by** an independent tester (a model), from both releases.

**How it showed.** A cluster was stopped on day 2, and upgraded after that day's scheduled close. The new build made the
close up at its start. A retry of an undated deposit of day 1 then doubled the balance.

**Cause.** Only `SessionOpened` raised the version of the rules, and a scheduled close needs no session. So it followed
the first rules, and dropped day 1. A restored backup of `5851d0f4` would do the same.

**Fix.** `DayPlanned` raises the version too. No release wrote that record, and a leader logs one before it closes a day
of an older log. A version byte on `EndOfDay` would have changed a record that operators also send.

**Cost.** None.

**Test.** `EarlierRequestsTest.scheduledCloseBeforeTheFirstSessionOfAnUpgradeDropsNoDay`.
