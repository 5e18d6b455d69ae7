# Finding and closing open orders

## Problem

The order stage resolved a cancel's order ID through the request index. Beyond the newest 3,000,000
IDs that read a file, and the whole stream waited.

## Two designs

- **Always by key.** Every order and cancel carries the 96-bit hash of its order ID, and the risk
  stage stores orders under it. The order stage does not look the order up.
- By key after a miss. The index finds a recent order's sequence number, which selects its row in a
  ring. Orders that outlive the ring move to a table by key.

The second exists only in `benchmarks/run-storage cancel-lookup` at `202164c2`, which favours it: its ring has no
state hash and no snapshot, and a miss is free. Median ns per request, with half orders and half
cancels, in three runs on a 32-core virtual machine:

| Open orders | Design | Index (order stage) | Table (risk stage) |
|--:|---|---|---|
| 10,000 | Always | 106, 117, 131 | 114, 124, 125 |
| 10,000 | After a miss | 131, 190, 195 | 7, 7, 8 |
| 2,000,000 | Always | 72, 86, 94 | 132, 162, 170 |
| 2,000,000 | After a miss | 64, 85, 96 | 122, 153, 177 |

The first was built before this comparison. It stays because its cost hardly depends on an order's
age, it has one path, and it relieves the order stage. The second is cheaper in total for
short-lived orders, which matters now that [the risk stage limits the rate](stage-costs.md).

With the replicas' files evicted from the page cache twice a second, one run of 12 s at 400,000/s
on 24 cores had a p99 of 2.9 ms with `--traffic old-cancels`, and 6.1 ms with `standard`.

The table has 64-bit keys. With 50,000,000 open orders and 1,000,000,000 new ones, two would
collide on one day in 370. So the row holds the other 32 bits, and a colliding order takes the
complement as its key.

## Mass cancels

| Option | Result |
|---|---|
| A linked list of each account's orders | Not built: two more columns, and two more cache misses per order and cancel |
| **The account records the mass cancel's sequence number** | Constant time. Earlier rows count as closed |

While more than one row in 16 is stale, each new order visits 4 rows, or 16 once the rows reach the limit of open orders, and frees up to 4.
So the table stays within 1.14 times that limit. The sweep's cursor is replicated state.

At first every order visited 16 rows. A mass cancel of 1,000,000 orders then raised that second's p99 on 8 cores at 400,000/s from
about 10 ms to 40, 54, 50, 40 and 17 ms; with 3 rows per order it was 22, 31 and 49 ms, which proves no gain. The sweep now also prefetches the accounts and index
entries of 64 rows at a time. `benchmarks/run-storage order DIR 10000000 12000000 --traffic resting-orders --mass-cancel-after 8000000`
gives these mean ns per request in the risk stage, in simultaneous runs:

| Change | Before, after |
|---|---|
| Prefetching | 755, 536; 722, 617 on a core that was 1.6 times slower |
| **That, and 4 rows per order** | 917, 623 |

Much of the delay was the interpreter, so every 64th order now sweeps in any case. In alternating runs, the second with that mass
cancel had a p99 of 24, 18 and 33 ms without this, and 9.5, 20 and 10.5 ms with it. Other seconds had 5 to 20 ms.

A sweep during a snapshot can still outrun the spare slabs of the undo log: single batches took 21 to 31 ms at that benchmark's unlimited rate.

## Fills

Telling an expired order from one that never existed needs the index, and fails after two days
anyway. So every fill of an order that is not open is a `late_fill`. Two stricter rules were not built:

| Rule | Why not |
|---|---|
| Reject a fill whose order certainly never existed | The trade took place, so the exposure would be too low, and later orders would pass without funds. Without `order_day` it is certain only on a cluster's first two days. Every fill would search the index |
| `ambiguous_day` if both days have the order's ID | It rejects every ordinary fill of a client whose IDs start again each day |

A migrated order has only a value. At first a fill closed it when the value was used up, but 9 of 10
shares at a better price do that too, and the last share could not be cancelled. Now only a fill of
exactly the remaining value closes it.
