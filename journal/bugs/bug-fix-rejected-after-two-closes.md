# The resend of an accepted FIX order was rejected after two closes

**Found by:** An independent tester (a model).

**Symptom:** A clock 10 s ahead gave an order of day 1 a TransactTime in day 2. Its resend on day 3 got `day_closed`.

**Cause:** TransactTime alone chose the day, and that day's lack of the ID counted as proof. A cancel of an expired day's
order had a similar flaw: all old times map to the latest expired day, so an unmarked resend could pass as new.

**Fix:** A closed day's `day_closed` or `id_conflict`, and the gateway's own rejection after a search, become a pending
`day_expired` unless the [earliest creation time](bug-fix-delayed-original.md) lies in a kept day. The clock may have
been corrected since the request was created. So for a TransactTime in the previous day's first 30 minutes the cluster
also searches its earlier days, and once such a request is 30 minutes old the measurement is not trusted.

**Not chosen:** The cluster's search alone. It forgets a busy day when the next busy day closes.

**Cost:** A request that was lost in a day's first 30 minutes, and is resent only on the next day, stays pending.

**Test:** `FixResendHistoryTest`, and `FixTradingDayTest.aCorrectedClockDoesNotRejectAnOrderOfAnExpiredDay`.
