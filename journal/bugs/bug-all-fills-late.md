# After one forgotten day, no fill without `order_day` released its order

**Found by** a review of the journal and the code (a model). [The fix for dropped days](bug-dropped-days.md) caused it, and it was never released.

**Symptom.** After an upgrade on day 3 or later, or once a day beyond the first 2^22 requests was dropped, every such fill was a `late_fill`, also with
unique IDs. The order stayed open beside its fill. `bench` passed, because its model counted those fills as unchecked.

**Cause.** Nothing was kept of a forgotten day's order IDs, so every ID counted as possibly used.

**Fix.** `OrderIdRanges` keeps the lowest and the highest number of each ID prefix, for the orders that the archive does not take. Only a fill within such a range is
ambiguous. The ranges lag by two closes, so requests that overtake each other around a close do not widen them. The model's excuse is removed: each fill
of an open order with a unique ID must be `ok`.

| Option | Result |
|---|---|
| Release whenever no kept day has the ID | Not built: a counter that starts again each week would release the wrong order |
| A Bloom filter | Not built: once it is saturated, every fill is late again |
| One range per account | Not built: two gateways' prefixes, or two UUIDs, span nearly all IDs |
| Omit the orders that were filled before their close | Not built: the order stage does not know decisions, and most orders are cancelled, so they can still be filled |
| **A range per account and prefix, preferring short prefixes** | A counter takes one entry at any volume. A random ID is its own long prefix, and displaces none |

**Cost.** An order replica takes 18 MiB more heap and writes up to 11 MB more per snapshot, by calculation. It copies 9 MiB at each checkpoint, and hashes each order's prefix.
An unused number between two forgotten ones counts as used, so unique IDs whose numbers do not ascend, such as random ones or a block per gateway, still need `order_day`.

## What remains

A fill of a forgotten day's order releases today's order with that ID if it omits `order_day`, and no range covers the ID. That takes a day that an older release dropped, or
a prefix beyond the bounds, such as a reused UUID. Every release with fills has demanded `order_day` for such a fill.

No rule avoids it and keeps the other fills right. A bounded state is equal after two different sets of order IDs, and an older release's state is equal after any two. Take an ID
that only the first set has, and an order and a fill with it today. After the second set the fill must release the order, so it does after the first too.

**Tests.** `EarlierRequestsTest`, with both remaining cases and the unused number as expected failures, and `PartitionModelTest.rejectsLateFillOfAnOpenOrderWithAUniqueId`.
