# An `id_conflict` and an execution of one undated request

**Found by** a review of the journal and the code (a model). Looking for the same mistake gave the second and the third case.

| How it showed | Cause | Fix |
|---|---|---|
| An undated request got `id_conflict`, and another attempt was executed after the close | A conflict left no trace, and its ID was free again | The day's index and the archive record it under the key of its ID and values. A later attempt gets `ambiguous_day` or `day_expired`, like any repetition |
| The same happened if the first attempt was in flight during the close | Its reply did not state that the day was closed, so the library reported a rejection unless it had already heard of the close | The reply has the day negated, and the library reports `day_changed`. HTTP sends such a request again, as after `day_closed` |
| The retry of an accepted request got `id_conflict` | A later day had reused the ID, and the search ended there | An undated request searches the closed days before it is a conflict |

A conflict with a closed day is not recorded: a program whose IDs start again each day must be able to resend a request that missed the close.
Repeating `id_conflict` on the next day was the first plan. The library would have reported it as `day_changed`, and the retry loop would not have ended.

**Cost.** Each request has one more index lookup, and an undated one another per kept day. Each distinct conflict takes an index entry. The client is not part of its key,
so a third client's equal request is ambiguous on the next day too.

**Tests.** `RequestIdentityTest`, `EarlierRequestsTest.conflictIsRecognizedAsLongAsAnExecutedRequest` and `GatewayOutcomeTest`. `RetryChecker`, `decisions.py` and
`partition_model.py` demand the new answers.
