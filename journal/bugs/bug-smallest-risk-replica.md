# The smallest risk replica could not hold the state

**Found by** a review of the journal and the code (a model), by calculation.

**Cause.** The limit of open orders [followed the second-largest replica](../memory-limits.md). A smaller one, also on a spare, could run out of memory
at every start, and the group then tolerated no fault.

**Fix.** The limit follows the smallest reported capacity. A replica reports before it loads, so one that is too small for the present state lowers the
limit, and fits once orders have closed. While one replica has not reported to the leader, the limits can only fall.

The first attempt took the logged limits' memory for the absent replica's capacity. Under a low `max_open_orders` that shrank the account limit by half with each record.

**Cost.** One small machine limits the partition, and a higher ceiling waits for all three risk replicas.

Nothing evicts orders, so a replica can still [lack the memory](bug-risk-memory-shortage.md) for the existing ones.

**Tests.** `OpenOrderLimitPolicyTest`, `MemoryLimitTest`.
