# A FIX order was rejected as `day_closed`, and then executed

**Found by:** An independent tester (a model), and a review of the code (a model).

**Symptom:** A gateway paused just after a close, with an order in its socket. A second gateway rejected the resend as
`day_closed`. The first resumed, and executed the order on the new day.

**Cause:** After every close, the day's start is briefly unconfirmed. Meanwhile a gateway ignored TransactTime.

**Fix:** Requests wait up to 1 s for the confirmation, and then get `day_changed`. While no two sequencers' clocks agree,
none will come, so the gateway executes those whose TransactTime follows its first sight of the day (`DayObserver`).

**Failed attempts:** The first version ignored clocks that disagree, which `FixResendHistoryTest` showed. The second
took the cluster's time in the status for the latest possible start, but a new leader can confirm a later one.

The bug remained if the clocks disagreed at the close and the leader then changed, until
[a later fix](bug-fix-late-start.md).

**Cost:** After some closes, requests wait for the gateway's next status, about 0.5 s in a small cluster. While the
clocks disagree, a lost request from before the gateway's start stays pending.

**Test:** `FixResendHistoryTest`, and `FixTradingDayTest.anOrderIsNotExecutedWhileAConfirmationIsOverdue`.
