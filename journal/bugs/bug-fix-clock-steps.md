# After a clock step, a FIX order was executed twice, or rejected although it was executed

**Found by** reviews of the code (models). The cases were shown with the real front end and a model of the cluster.

| Symptom | Cause | Fix |
|---|---|---|
| The cluster's clock stepped forwards after a close, and the delayed original of a client with `reuses_ids` was executed again | Its [earliest creation time](bug-fix-delayed-original.md) was on the stepped clock, and the day's start was not | It is dated today only if its age is within the time for which the gateway has known the day. Both are on the monotonic clock |
| The same, if the client's clock stepped forwards before the order, and back before the Heartbeat | The measured age was too low | It must also follow a Logon of today, or the answer to a TestRequest of today (`SendDayTracker`). The gateway sends one at each close |
| The client's clock was set back after two closes within 30 minutes, and the resend of a forgotten day's order got `day_closed` | The measured age was trusted for 30 minutes | With a TransactTime in the previous day's first 30 minutes, it is `day_expired` at any age, if the log is long enough to have a forgotten day |

An order without the first two proofs only assumes today, so the cluster searches the earlier days. No proof is needed for a
TransactTime after the day's first 30 minutes, because every attempt on an earlier day got the clock error.

**Not chosen.** The gateway's wall clock as a second opinion: it steps with the cluster's if they share a machine or a time
server. `day_expired` whatever the log's length: a cluster that has forgotten nothing can prove `day_closed`.

**Cost.** With `reuses_ids`, one TestRequest per session and close. In a day's first 30 minutes, a request that repeats both
the ID and the values of an earlier day is pending if it precedes that answer, or is older than its gateway process. After
two closes within 30 minutes and 2,097,152 sequence numbers, a lost request of the short day is pending instead of rejected.

**Tests.** In `FixTradingDayTest`: `aForwardStepOfTheClustersClockDoesNotRepeatADelayedOrder`,
`twoOppositeStepsOfTheClientsClockDoNotRepeatADelayedOrder` and `aClockThatWasJustSetBackDoesNotRejectAnOrderOfAForgottenDay`.
The first had claimed that the gateway knew a day of 10 s for an hour. It now sets 10 s and 0 s, and both failed without the fix.

## What remains

Day 3 closes at 11:58:30, and day 4 at 11:59:00, so that day 3 is forgotten. At 12:00:00 a client with a correct clock
logs on to a new gateway, and sends an order with the TransactTime 11:59:50.

1. It created the order at 11:59:50. Any earlier attempt was lost.
2. It created the order at 11:58:10, with a clock 100 s ahead, and day 3 executed it. Then its clock was corrected.

The gateway reads the same bytes at the same times. The cluster gives the same answers, because it keeps no ID of day 3,
and another order can take that one's sequence number in history 1. So every rule that executes the order in history 1
executes it twice in history 2. The alternative is to execute no FIX request for 30 minutes after the first close, cancels included.
`FixResendHistoryTest` requires a decision in history 1, with or without a resend flag.

So the clock must be ahead by more than the whole previous day, and that error must then vanish, by a step of either side's
clock. `aClockStepLongerThanThePreviousDayDoesNotRepeatAnOrderOfAForgottenDay` is expected to fail.

The log's length does not show the days that an older release dropped. The third fix therefore misses a short log that is
upgraded within 30 minutes of the two closes.
