# HTTP could not carry the assumed day

**Found by:** A review of the journal and the code (a model).

**Symptom:** Status 503 and 504 had no `trading_day`, and a request could not have a negative one. So a retry was
undated at any age. After `day_closed`, the gateway also dated its own second attempt, which skips the search of earlier
days.

**Cause:** The front end dropped the day of a result without a decision.

**Fix:** The response to a POST has that day, and requests and queries accept it. The second attempt only assumes the
next day.

**Cost:** None.

**Test:** `HttpTradingDayTest`.

**The first fix was wrong in one case,** which an independent tester (a model) showed. A retry with -N got status 200
and `day_closed`, and the first, undated attempt then left a paused gateway and was executed on day N + 1. That answer,
and a conflict with a day that is known to be closed, are now status 409 without an outcome.
`HttpTradingDayTest.aClosedDayRejectsOnlyARequestThatNamesIt` shows it.
