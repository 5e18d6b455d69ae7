# A new FIX order got a false `id_conflict`

**Found by:** An independent tester (a model).

**Symptom:** A gateway that had not seen the close rejected an order that reused yesterday's ID with other values. Its
resend was accepted.

**Cause:** The result of a stale day was checked only if it was an accepted duplicate.

**Fix:** After a conflict, a query dated on the next day shows whether the day is still open: it is `malformed` until
the close. Otherwise the report is the pending `day_changed`. A repeated rejection is now checked like a repeated
acceptance.

**Not chosen:** Comparing with the gateway's calendar after the result: the status that announces the close can be lost.

**Cost:** One more round trip for each conflict and each repeated rejection.

**Test:** `FixTradingDayTest.aConflictWithADayThatHasJustClosedIsNotARejection` and `aStaleCalendarDoesNotDateAResend`.
