# FIX reported CumQty 0 for an order with fills

**Found by:** A review of the journal and the code (a model).

**Symptom:** The status of an order whose fill totals are not stored, such as any of the previous day, had CumQty and
AvgPx 0. Only Text said that they were placeholders.

**Cause:** FIX 4.4 requires both fields in an ExecutionReport, and the risk stage kept totals only for the current day
and up to a limit.

**Fix:** The risk stage appends each accepted fill of both kept days to a `FillStore`: runs of 262,144 fills, grouped by
order, that are part of its snapshot. A status query that the table of totals cannot answer sums the order's fills. A
gateway sends one for a cancel whose acceptance lacks the totals. The store starts with the first session of the new
rules, so an older log replays to its digests.

**No fix exists** for totals that an older release has dropped. Its orders keep the old behaviour until their day
expires: a BusinessMessageReject for a status request, and a marked 0 in a Canceled report or a rejection.

**Failed attempt:** A BusinessMessageReject with the decision in its Text replaced those reports too. A FIX client reads
it as a rejection of an accepted cancel, so it was undone.

**Not chosen:**

- Omitting the fields. An engine that validates against the standard dictionary rejects the report.
- A second table in memory. It would cover the previous day, but not a day beyond the limit.
- Totals in the request index. Its entries never change, and the order stage does not know whether a fill is accepted.
- Sums per order in each run. They would include a fill that named the ID before the order had it.

**Cost:** Per risk replica, 40 bytes of disk per fill for two days, and 12 to 36 MiB of memory. Rejoins, backups and
`accounts` transfer those files. Such a query reads a 5 KiB block of each run since its order, and the stage waits for it:
about 40 reads after 10,000,000 fills. Runs are not merged. The effect on latency was not measured.

**Tests:** `FillHistoryTest` and `GatewayResendCases.theStatusOfYesterdaysOrderHasItsFillTotals`. For an older release's
order, `FixRequestTest.aRepeatedCancelStatesNoQuantityThatIsNotStored` is expected to fail.
