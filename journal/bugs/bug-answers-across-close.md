# Three contradictory answers around a close

| Found by | How it showed | Cause | Fix |
|---|---|---|---|
| The independent check, run 23; listed by a review of the journal and the code (a model) | An undated request got `day_closed`, and its dated retry `id_conflict` | The closed day had the ID with other values, so `day_closed` could not be recorded | Both get `id_conflict` |
| A review of the journal and the code (a model) | A new request through a gateway that had missed two closes got `day_expired` | The gateway's day was taken for the request's | It is recorded as `day_closed` in the previous day, and the result names that day |
| An independent tester (a model) | An undated query said `day_closed`, and the same request was then accepted | The query did not skip an entry that had missed the close, as a retry does | It skips it |

For the first, recording `day_closed` under a second key was considered. A request that got `id_conflict` before the close would then get
`day_closed` after it. [The earlier choice](../request-identity.md#undated-requests) had preferred a hint that the ID is free in the new day, and the checkers
had followed it. `decisions.py`, `partition_model.py` and `RetryChecker` demand `id_conflict` again. `RetryChecker` assumes a lost `day_closed` only
where a resubmission really got the answer of the day after its assumed one, or `day_expired`.

For the second, an unrecorded `day_closed` on the gateway's day was tried first. No checker could tell it from a request that was decided twice.

**Cost.** A client that starts its IDs again each day can get `id_conflict`, with the closed day, from a gateway that has not seen the close yet.

**Tests.** `RequestIdentityTest`, and `BackOfficeHistoryTest` for the checker.
