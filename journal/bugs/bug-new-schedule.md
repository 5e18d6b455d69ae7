# A new schedule closed the open day

Found by an independent tester (a model). After `[end_of_day]` was added, the restart closed the day and expired its orders, although the
scheduled time had never occurred in that day.

**Cause.** The log held only the day's date. Without a schedule that was a UTC date, which a leader with a schedule read
as the local date of a close. With a UTC date ahead of the local one, the first close was skipped instead.

**Fix.** `DayPlanned` also logs the schedule that dated the day. A leader with another schedule dates the day again, and
takes only a close that lies in the future.

| Option that was rejected | Counterexample |
|---|---|
| Close only if the scheduled time follows the day's start | A day that has been open for a week closes when the schedule is added |
| Owe no close that a running cluster has passed | An idle cluster logs nothing, so it looks like a downtime |

**Cost.** Sequencer snapshot 3, and a new log record.

**A regression of the fix.** An older log names no schedule, so the first version skipped a close that fell into the stop
for the upgrade, as an independent tester (a model) showed. That close is now made up unless the old log has a request
after it. So a schedule that is added with the upgrade also closes the day at the start, if its first close of that day
lies after the last request. The two logs are equal.

Another tester (a model) found that a schedule which is moved to a later hour, after that date's close, waits until the
next date. That is intended, because a second close would discard a day of retry records. The manual lacked the rule.

**Tests.** In `TradingDayPolicyTest`: `closesWhenTheNewScheduleIsNextDue`, and the `owesNoClose` and `makesUpAClose` tests.
