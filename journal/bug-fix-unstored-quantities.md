# FIX reported CumQty 0 for an order with fills

**Found by:** A review of the journal and the code (a model).

**Symptom:** The status of an order whose fill totals are not stored, such as any of the previous day, had CumQty and
AvgPx 0. Only Text said that they were placeholders.

**Cause:** FIX 4.4 requires both fields in an ExecutionReport, and the risk stage keeps totals only for the current day
and up to a limit.

**Fix:** A BusinessMessageReject, which has no quantities, takes the place of such a report. Its Text has the order's
status, and for a cancel or a rejected order also the decision and its ExecID. A first fix covered only status requests.

**Not chosen:** Omitting the fields: an engine that validates against the standard dictionary rejects the report, and
its client never learns the decision. A negative value is a wrong number too. Storing the totals of both days without a
limit needs a new store on disk, and would still lack those that an older release has dropped.

**Cost:** The answer is only in Text, also if an order of the previous day had no fills. A client that does not read it
takes an accepted cancel for undecided. That is safer than taking a filled quantity for 0, and ordering it again.

**Test:** `FixRequestTest.aStatusRequestStatesNoQuantityThatIsNotStored`,
`aRepeatedCancelStatesNoQuantityThatIsNotStored` and `aCancelBeyondTheLimitOfFillTotalsStatesNoQuantity`.
