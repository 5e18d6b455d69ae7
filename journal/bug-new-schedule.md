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

**Cost.** Sequencer snapshot 3, and a new log record. An older log names no schedule, so a close that falls into the stop
for the upgrade is not made up, which an independent tester (a model) then showed on real processes. The time of the old
log's last batch could tell that from a schedule that the upgrade adds; that is untried.

**Tests.** `TradingDayPolicyTest.closesWhenTheNewScheduleIsNextDue` and the two `owesNoClose` tests.
