# A FIX resend from a clock that is ahead got another decision

**Found by:** An independent tester (a model).

**Symptom:** With a clock 30 s ahead, an order that was accepted just before the close was answered as `id_conflict`
once the new day had reused its ID. An order that had been rejected as `id_conflict` was executed by its resend.

**Cause:** TransactTime lay in the new day, so the resend was submitted undated, and the previous day was consulted only
after `ambiguous_day`.

**Fix:** If the arrival time minus the request's age precedes the close, the previous day is searched first, and only an
ID that it lacks is submitted to the current day. Later requests of the session wait for that submission, so a cancel
cannot overtake its order. After any other conflict, the previous day is searched before the rejection is reported.

**Not chosen:** Dating such a request on the closed day needs no wait. But the estimate includes the transit time, so a
paused gateway would still execute the first attempt today, after the resend had got `day_closed`.

**Cost:** One or two more round trips for such a request and those behind it, and up to three for a conflict.

**Test:** `FixTradingDayTest.aResendByAClockThatIsAheadRepeatsYesterdaysConflict`,
`aCancelDoesNotOvertakeAResendThatSearchesYesterdayFirst` and `todaysUseOfItsIdDoesNotRejectYesterdaysOrder`.
