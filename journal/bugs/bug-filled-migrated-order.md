# An order from before an upgrade could be cancelled after its complete fill

**Found by** a review of the journal and the code (a model). It needs an upgrade from stored-file format 2 without the documented close, and a fill at another price.

**Cause.** That format has only the order's value. Ten at 50, filled at 49, and twenty at 25, half filled at 49, leave the same row.

**Fix, in part.** The index has the quantity in a hash with the symbol. A cancel with a symbol, which FIX always sends, already
[recovers it](../request-identity.md#cancels-of-migrated-orders). If the fills have reached that quantity, the cancel now gets `unknown_order`. The order stage
requests the comparison by negating the order's sequence number, because the risk stage has no rules version.

**What remains.** A fill has no symbol, and trying all 38^8 is not feasible. So the order still counts as open until the close, with its remaining value as exposure,
and a cancel without a symbol is accepted.

**A failed attempt.** A prototype assumed that the filled quantity is the order's, and searched both sides and all symbols for the fingerprint. It found complete fills, but refuting a partial one
took 3 ms of CPU time up to 3 characters, 66 ms up to 4, and 2.1 s up to 5. Each further character multiplies that by 37, and every request of the partition would wait.

**Cost.** None. **Tests.** `Format2MigrationTest`, with the remaining case as an expected failure.
