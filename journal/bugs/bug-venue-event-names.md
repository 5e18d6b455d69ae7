# Venue events that found the wrong order, or none

Each was a row of the README's table. Each test failed before its fix.

| Fault | Fix | Rejected | Test |
|---|---|---|---|
| A fill that named a superseded replace released nothing | `FormerNames` maps the latest 65,536 such IDs to their order's own ID | All IDs of an open order: closing it takes time in proportion to them, and one market maker fills the table. The last 16 per order: a client that replaces faster than the venue answers exceeds them | `trading-rules.txt` |
| A fill of another symbol or direction counted in a closed order's totals | The row of totals has the direction and 25 bits of the symbol's hash | | The same |
| A fill without `order_day` took an undated deposit for its order | One bit of the fingerprint marks an order or replace | A tag, which costs 8 bytes of disk per entry. The bit lets a conflict pass once in 2^63 | `RequestIdentityTest` |

An order that closes without a fill or replace leaves no row, so its totals still count a late fill of any symbol. A row for each would add an insertion and an
eviction to every cancel. 16 bits of the fingerprint could hold the symbol instead, but a conflict would then pass once in 2^47.

## Why busts stay as they are

A bust has only its fill's values. Take n fills of sells with different order IDs, each of which was either within the long position or oversold, with loads between them that
bring the account to the same final positions. All 2^n histories end in equal balances and positions, and the exact bust of fill i differs between them. So exact busts at any age
need a bit per fill ever made, which no bounded table has. The bound of 65,536 is therefore a rule. A bust with other values names no fill, and one after
later trades in that position has no exact inverse, because those trades were decided and divided on the state that the fill had left.
