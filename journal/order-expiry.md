# Open orders on the new identity rule

## Problem

The risk stage knew only the current day: a close cleared the table, and a fill of another day never found its order. Now an order
lives until an end of day, whatever its date, and orders of the next date arrive before the close of this one. Good-till-cancelled
orders will survive every close. No request and no close may take time in proportion to the orders.

## Expiry

| Option | Assessment |
|---|---|
| Clear the table | Loses the orders of the next date, and the fill totals in the rows |
| Expire in bounded steps | The funds are not free when the command returns, and decisions would depend on the sweep |
| Expire what is dated up to the close's date | An account needs a sum per date. After a clock error there can be any number of dates, in any order |
| **Two classes of orders, and thresholds of sequence numbers** | Constant time, and independent of the dates' values |

An order is *early* if it is dated after the current date when it is accepted. A close expires all orders, except the early ones that were
accepted since the date last changed. So a scheduled close is logged before its change of the date. An account has the sums of all its
orders and of its early ones, and brings them up to date at its next request. `RiskModelTest` compares this with an eager list.

**What this lost at first.** Without the clearing, the table never shrank, so a replica with too little memory could not rejoin after a close.
`MemoryLimitTest` found it. The list of vacant rows is now doubly linked, and the sweeper moves the last row into a vacant one while over half are vacant.
A close sweeps a table of up to 8,192 rows at once. A larger one needs later requests; the release before freed it at the close.

The sweep removes one row per request. After a close or mass cancel of 7,500,000 orders, a request took 530 to 600 ns instead of 340 (one contended run each).

## Fill totals

FIX must report CumQty and AvgPx. The totals used to be in a side table that stopped taking orders when full, and was cleared at each close.
An open order now has them in its row, so they are never lost. A closed order with fills moves them to a table keyed by ID *and date*: with
the ID alone, tomorrow's reuse would make yesterday's filled order look cancelled without fills. That table evicts its oldest row, and remembers
the newest evicted sequence number. An order after it that has no row certainly had no fill.

## Symbols

Three words in every row would cost 16 bytes for symbols that few orders have, and interning every symbol a lookup per order. So 8 characters
are inline, and longer symbols have a counted row. Its key is the text, not a hash, so no collision can match a wrong symbol.

## Orders of which only the value is known

| Option | Assessment |
|---|---|
| One share at the price of the value | Any partial fill would release everything |
| The value as the quantity, at a price of 0.0001 | A fill would release almost nothing |
| **That, with a flag: a fill consumes its value** | Two conditions in `OpenOrders`, and the previous release's answers, except that every cancel matches |

This replaced a second table and the factoring of the value to recover the symbol (`Divisors`, `MigratedOrderMatcher`).

## Decisions of the permanent index

The reply stage stores one byte per sequence number. Keeping every page with an undated request is unbounded: one `submit` every 10 s would pin them all.
Compacting a page when its date is dropped needs a background job whose result enters the state hash. So an undated request is appended to a second log
too, in 8 bytes. A page of it is found in memory, and a block by interpolation. This costs undated traffic about 20 ns per request.

The first version dropped pages after the batch, so digests depended on batch boundaries, which the fuzzer forbids. `prepareBatch` now announces the drop.

An undated retry of a *dated* request copies its entry to the permanent index, but its decision cannot enter the middle of that sorted log. Once the date
is dropped, such a retry gets `day_expired`. It is never executed.
