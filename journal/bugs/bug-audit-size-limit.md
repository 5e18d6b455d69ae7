# A full audit record discarded rows of the two days

**Found by** a review of the journal and the code (a model).

At `audit_record_mib` the oldest file was discarded, whatever its day, and even if its archive copy had failed.

**Cause.** [That was a decision](../audit-record.md#scrubbing-and-the-size-limit) for availability.

**Fix.** Only files from before the previous day are discarded, and only after their archive copy. A full record counts like a low disk.
If both peers have room it stops growing, so that one small disk or failing archive does not fill its machine. Otherwise orders are
refused, and it records the remaining requests beyond the limit.

**Cost.** A cluster that closes no day now refuses orders at half of its disk, also with a working archive. The private pipeline of the
warm-up relied on the discarding, and got a higher limit.

**Tests.** `AuditRecordTest.refusesOrdersAtTheLimitUntilTheArchiveHasTheEarlierDays`,
`AuditRecordSimulationTest.refusesNewOrdersInsteadOfDiscardingRowsAtTheSizeLimit`, and `RecordStoreTest`. Three earlier tests expected the
loss, and were replaced. A first version of one waited for `follow` to fail, which still served the rows from the sequencers' memory.
