# A FIX resend with a new time and no flag was executed twice

**Found by:** A review of the journal and the code (a model).

**Symptom:** After a close, a resend with the current TransactTime and neither flag became a second order. [The first
design](../front-ends.md) had accepted that.

**Cause:** Such a message was dated on the current day, and a dated request is not searched in earlier days.

**Fix:** It only assumes the current day, so an equal request of an earlier day gives a pending `ambiguous_day` or
`day_expired`. The message is byte for byte that of a client whose IDs start again each day, so no rule can serve both.
Such a client declares `reuses_ids` in its file, and gets the old rule.

**Not chosen:** A field that names the day, such as TradeDate(75): each such client would need new code, and two days
can have one date. An option of the gateway: two gateways could then decide one message differently.

**Cost:** A client that repeats both an ID and its values needs the setting. Every FIX request is looked up in earlier
days, as an undated one of the library is.

**Test:** `FixTradingDayTest.aResendWithANewTimeAndNoFlagIsNotExecutedAgain`, and
`GatewayResendCases.aFixResendNeverBecomesAnOrderOfALaterDay`.
