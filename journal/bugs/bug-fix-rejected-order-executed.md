# A paused gateway executed an order that another had rejected

**Found by:** An independent tester (a model).

**Symptom:** A gateway paused across the close with marked resends in its socket. Another gateway rejected them as
`day_closed`. The first resumed, and executed them on the new day.

**Cause:** The gateway chose "undated" from its stale calendar, and the library dated the request at its transmission,
when it knew the new day.

**Fix:** The gateway submits its calendar's day as an assumed one. Once that day is closed, the request counts as dated
on it.

**Cost:** A repeated decision takes a second round trip for a marked resend too, which checks that its day is still
open.

**Test:** `FixTradingDayTest.aResendIsBoundToTheDayOfItsCalendar`.
