# A changed schedule closed a second day within six hours

**Found by** an independent tester (a model).

**How it showed.** Under a schedule of 17:00, a command closed the day at 04:00. The schedule was changed to 10:00, and
closed the next day then, against the rule of 12 hours.

**Cause.** The policy took the date before the open day's for that of the closed day. Here both had the same.

**Fix.** `ClosePlan` holds the closed day's date.

**Cost.** Four bytes per day in the log, and in the sequencer's snapshot.

**Test.** `TradingDayPolicyTest.changedScheduleClosesNoSecondDayOfADateWithin12Hours`.
