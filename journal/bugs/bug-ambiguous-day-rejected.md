# The retry of an accepted request was reported as rejected

**Found by** a review of the journal and the code (a model).

**Symptom.** A deposit was accepted, the day closed, and its undated retry got `rejected` with `ambiguous_day` from the library, `submit` and `replay`. The
audit and the feed said the same. A caller that reads only the outcome would enter the deposit again under a new ID.

**Cause.** The reason was classified by what its attempt did, not by what is known about the request.

**Fix.** Its outcome is `unknown`, with the previous day, so the documented retry gets the earlier decision. This had been
[declined](bug-assumed-day-rejected.md), because that retry gives yesterday's decision to a request that was meant to be new. But the manual of the last release
already tells such a program to date its first attempt, and for every other program that decision is the right one.

| Option | Result |
|---|---|
| `unknown` with the current day as an assumed one | Not built: the retry loop would get the same answer all day |
| `refused` | Not built: the attempt was transmitted, and has an audit row |
| A fifth outcome | Not built: it breaks exhaustive switches and readers of result files |

**Cost.** `submit` and `replay` exit with 1 instead of 0, and print no sequence number for it. Audit rows of older releases show the new outcome too.

**Tests.** `RequestIdentityTest.repetitionOfAnAcceptedRequestIsNoRejection`, `RequestCommandsTest` and `GatewayResendCases`.
