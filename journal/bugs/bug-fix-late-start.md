# A FIX order was rejected as `day_closed`, and then executed, after a late or corrected start

**Found by** a review of the journal and the code (a model). It was [left open](bug-fix-unconfirmed-start.md) by an earlier fix.

**Symptom.** While no two sequencers' clocks agreed, a gateway executed orders on the new day. A new leader then confirmed
a start after their TransactTime, so another gateway rejected the resend of an order that was still in flight.

**Cause.** A rejection as `day_closed` assumes that all gateways use one start. A gateway that traded without a start left
no trace of that. A start that is corrected after the clocks step back has the same flaw, in both directions.

**Fix.** The leader logs that the start is uncertain, and a gateway trades without a start only once that is committed. A
correction sets the same mark. It lasts for the day, and one more if no start was ever confirmed. On such a day, a closed
day's rejection becomes a pending report. A status can be lost, so a rejection also waits for one that is at least as new as
itself. After a correction, a request that the previous day has recorded as `day_closed` is not executed.

**Not chosen.** Executing nothing without a confirmed start: one failed sequencer and one wrong clock would stop all FIX
trading, cancels included. Marking the day only when a new leader confirms it: a gateway whose own clock is behind trades
before the true start under any leader.

**Cost.** One byte per `DayPlanned`, sequencer snapshot and status. On an uncertain day, a lost request of the previous day
stays pending. A `day_closed`, and the reports behind it, wait for a status: 0.4 s in a small idle cluster, and at most 10 s.

**Tests.** `FixTradingDayTest.aLateStartDoesNotRejectAnOrderInFlight` and the three cases before it;
`TradingDayPolicyTest.aStartStaysUncertainIfNoClocksAgreedAtTheClose` and `aCorrectedStartIsUncertain`.
