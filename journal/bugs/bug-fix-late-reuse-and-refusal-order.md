# A reused ClOrdID was pending for 0.5 s after a close, and a refusal overtook a burst

**Found by** system tests, and traced by a review of the code (a model). Both were regressions of earlier fixes.

| Symptom | Cause | Fix |
|---|---|---|
| With `reuses_ids`, a new order got `ambiguous_day` up to 0.5 s after a close. A sleep of 1.5 s had been added to the tests | [The earliest creation time](bug-fix-delayed-original.md) counted from the time in the last status, however old. It also included the round trip of a measurement from before the close | It adds the time since that status arrived, and measures the client's clock again after a close |
| `aBurstBeyondTheWindowIsAnsweredInOrder` failed under load | A slow cluster made the library refuse as `overloaded`, and [every pending report left at once](bug-fix-refusal-withheld.md) | That refusal keeps its position, unless an outage begins |

A window of one round trip remains. Within it, a new order and a delayed one of the previous day, from a clock that is
ahead, give the gateway the same bytes at the same times. Executing both would execute the second twice.

**Cost.** One more TestRequest per session and close. An `overloaded` report waits for the earlier decisions.

**Tests.** `FixTradingDayTest.anIdCanBeReusedBeforeTheFirstRefreshOfTheCalendar` and
`aSlowMeasurementFromBeforeTheCloseIsRepeated`; `FixRequestTest.aRefusalForOverloadKeepsItsOrderUntilAnOutage`.
