# A dropped day's requests were executed again, and its fills released today's orders

**Found by** a review of the journal and the code (a model), as what [the archive](bug-old-retry.md) and [the search for a fill's order](bug-ambiguous-fill.md) had left.

**Cause.** A search that found nothing counted as proof that a request or an order ID was new, also after the index had dropped entries that the archive lacked.

| After its day was dropped | Fix |
|---|---|
| A fill without `order_day` released today's order with that ID | The archive has order IDs. Once it lacked some of a dropped day, no such fill released anything, which was [a new bug](bug-all-fills-late.md) |
| A dated transfer beyond the archive's first 2^22 entries was executed again when retried undated | The archive takes every request that moves money. When it is full, no undated one is executed, nor rejected if it may have been accepted |
| So was a transfer or fill of the two days that an older release had at the upgrade | Those days stay in the index for good, and release their cached runs |
| So was an undated order, cancel or mass cancel | The archive takes and finds them while it has under 2^22 entries |

## Options that were not built

| Option | Why not |
|---|---|
| Archive every order | At 400,000/s, 2^29 entries last 22 minutes. Beyond the memory of its locators, each order reads files |
| A Bloom filter of order IDs | 100 MiB are saturated within the first hour at that rate |
| The highest order ID per account | It proves nothing for random IDs, or with a prefix per gateway |
| Copy the upgrade's days into the archive | Their entries have no type, so it would take all, and one busy day exceeds its limit |

## Cost

- Each of the first 2^22 requests has one or two more lookups and one more insert. Every dated request that moves money has them too, and reads files once the archive outgrows its memory.
- In the first 15 s of a new cluster at 400,000/s, on one 32-core virtual machine, the p99 was 60.0, 2.1 and 2.2 ms at b0dcb810, against 1.8, 1.7 and 1.9 ms before. Nothing was refused.
  The first run had one stall of 100 ms, which is untraced.
- The two days of an upgrade are never freed. By calculation they take up to 56 MiB each, which the [memory budget](bug-risk-memory-shortage.md) reserves.

## What remains

- **An undated order, cancel or mass cancel beyond that bound.** A bounded state is the same after two different sets of IDs, so it must either execute a retry or refuse new undated orders for good.
- **A request of a day that the older release had already dropped.** Its state is the same whether a deposit on that day had the ID A or B. So refusing the retry of A means refusing every undated
  transfer on such a cluster for good, which is the default of every interface. That was built and run: the retry got `day_expired`, but so did a new deposit, which
  the older release's manual promises to execute. The same manual states that such a retry is executed again, so the change was undone. The audit record cannot fill the gap,
  because it discards days before the previous one. `firstRulesLeaveTheSameStateWhateverIdsADroppedDayHad` shows the equal states.

**Tests.** `EarlierRequestsTest`, with both remaining cases as expected failures. `PartitionModel` demands `late_fill` for an order ID of any earlier day.
