# A new cancel of an old order stayed pending for good

**Found by:** A review of the journal and the code (a model).

**Symptom:** A cancel whose OrderID named a day before the previous one got `unknown: day_expired`, which no resend
resolves.

**Cause:** The cancel is dated on its order's day, whose decisions are gone.

**Fix:** If it has no resend flag and was created after that day's close, it cannot have been accepted. It is rejected
as `day_closed`, with OrdStatus 3.

**Not chosen:** Rejecting a marked resend too: its TransactTime may have been renewed.

**Cost:** None.

**Test:** `FixTradingDayTest.onlyANewCancelOfAnExpiredDaysOrderIsRejected`.
