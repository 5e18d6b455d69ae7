# A schedule closed a second day after an upgrade

**Found by** an independent tester (a model).

**How it showed.** The upgrade from `4346c72` begins with `end-of-day`. A scheduled close 1 to 12 hours later then closed
the next day too. So did a schedule that was added at an upgrade from `5851d0f4`.

**Cause.** Those logs lack the closed day's date, or the schedule, and the policy then took the close for an overdue one.

**Fix.** It now takes it for a command.

**Cost.** If the older release's last close really was overdue, a scheduled one within 12 hours of it is skipped.

**Test.** `TradingDayPolicyTest.closeByCommandBeforeAnUpgradeReplacesTheScheduledOne`.
