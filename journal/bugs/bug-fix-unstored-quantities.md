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
previous day. It was undone.

**Second failed attempt** (ac925d6c, 771d87a3): The risk stage appended every accepted fill of both days to runs of 262,144
on disk, and a status query summed its order's fills. It matched a model, and gave the right totals on real processes after
267,672 fills, a close and a restart. It was undone for three faults that independent testers (models) found:

- A fill without `order_day` whose ID both days have was counted for the closed day's order, with no mark in Text. The order
  stage encodes such an ambiguous fill as one of that day, which the risk stage cannot tell from an explicit day.
- By reading, a failed write of a run stopped the replica, so two full risk disks would refuse cancels.
- By reading, a query read a block of every run since its order, outside any budget, while all requests waited.

A further attempt needs a mark for ambiguous fills, merged runs with a read budget, and a rule for a full disk. None can
restore the totals that a release has dropped.

**Cost:** The status of such an order is only in Text, also if it had no fills.

**Test:** `FixRequestTest.aStatusRequestStatesNoQuantityThatIsNotStored`.
`aRepeatedCancelStatesNoQuantityThatIsNotStored` is expected to fail.
