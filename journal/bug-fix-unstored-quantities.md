# FIX reported CumQty 0 for an order with fills

**Found by:** A review of the journal and the code (a model).

**Symptom:** The status of an order whose fill totals are not stored, such as any of the previous day, had CumQty and
AvgPx 0. Only Text said that they were placeholders.

**Cause:** FIX 4.4 requires both fields in an ExecutionReport, and the risk stage keeps totals only for the current day
and up to a limit.

**Fix:** A status request now gets a BusinessMessageReject whose Text has the status. **The bug remains** in Canceled
reports and in rejections that name such an order: they are decisions, and need an ExecutionReport. Only totals on disk
for both days would fix those.

**Not chosen:** Omitting the fields: an engine that validates against the standard dictionary rejects the report, and
its client never learns the decision. A negative value is a wrong number too.

**Failed attempt:** A BusinessMessageReject with the decision in its Text replaced those reports too. It stated no false
quantity, but a FIX client reads it as a rejection of an accepted cancel, and it also hit every unfilled order of the
previous day. It was undone. Storing all totals was not tried, and cannot restore those that a release has dropped.

**Cost:** The status of such an order is only in Text, also if it had no fills.

**Test:** `FixRequestTest.aStatusRequestStatesNoQuantityThatIsNotStored`.
`aRepeatedCancelStatesNoQuantityThatIsNotStored` is expected to fail.
