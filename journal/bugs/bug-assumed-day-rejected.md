# The library rejected a request that was then executed

**Found by** a review of the journal and the code (a model), after an independent tester (a model) had shown [the same over HTTP](bug-http-assumed-day.md).

**Symptom.** A retry with -N, or an undated one that was in flight during the close, got `rejected` with `day_closed` from the library, `submit` and `replay`.
Another undated attempt then left a paused process, and day N + 1 executed it.

**Cause.** The rejection binds only day N, which the caller had not chosen.

| Option | Result |
|---|---|
| Let the rejection bind undated attempts too | Not built: a request that missed a close could never be sent again |
| Choose the day in `submit`, not at the transmission | Not built: a process can pause before that call |
| Execute a late retry with -N on day N + 1 | Not built: the caller could not decline to send yesterday's order today |
| Keep the reason `day_closed`, with the outcome `unknown` | Not built: programs and result files derive the outcome from the reason |
| **`unknown` with `day_changed` and the day -(N + 1)** | The documented retry loop ends with the one decision that all attempts share |

The same applies to an `id_conflict` with a day that the gateway knows to be closed, and to decision and status queries, also over HTTP. The log and
the audit are unchanged. `Result.getDatedResult` has the closed day's answer, which the front ends and the load generator's checker use.

**Cost.** One more round trip. `submit` and `replay` exit with 1 instead of 0.

This left [conflicts](bug-conflict-across-close.md) and [`ambiguous_day`](bug-ambiguous-day-rejected.md), which were fixed later.

**Tests.** `GatewayOutcomeTest.aClosedDayRejectsOnlyARequestThatNamesIt`, `HttpTradingDayTest`, and `check_interfaces.py`.
