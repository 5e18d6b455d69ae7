# A broker's rules in the risk stage

## Problem

Cash accounts, an order's whole life and the controls add sums that depend on open orders: a position's claims, and the exposures of a group and the firm.
An end of day and a mass cancel must still take constant time, every table needs a bound, and standard traffic must not get slower.
**Brokerage traffic costs the stage over 3 times as much as standard traffic, and standard traffic still misses its target of 120 ns.**

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Bulk closes and the new sums | Every sum has a part per lifetime (day, early, good-till-cancelled), and a row catches up when it is next used | Closing in steps: decisions would depend on the sweep, and no model could predict them |
| Bulk requests under venue confirmation | A second set of thresholds. A venue's reject does not lift them | Lifting needs a sequence number per order, 8 bytes |
| A client's kill switch | The command is a step over 4,096 rows, and is repeated | Sums per account and client; or a list per client, whose stale rows a model cannot count |
| An account's open orders | 16 bits of the account per row, derived at a load. A page searches 131,072 of them | A list: two more misses per order and cancel, and a cursor that a cancel invalidates. Not built |
| An account's positions | A list of only those with a quantity, so a cancelled buy changes no neighbour | Tags: 760 pages for one account at 100,000,000 positions |
| Names after a replace | The own ID, the last effective replace and the pending one | All IDs: one market maker's order would fill the table |
| Covering a short sale | The buy claims the position like a sell, and its share of the collateral is folded into its unit value | Reserving the whole value leaves no way to cover without free cash. Unclaimed covering lets a second buy release the collateral that the first relies on |
| The firm's exposure | 128 bits in memory, derived at a load | A row would be hashed for every request, and 64 bits would reject orders that were valid before |
| Windows | One second from the first order | Calendar seconds split a burst. A sliding window needs a row per order |

The price of the tags is that listing one account reads all of them: 153 round trips with 20,000,000 open orders. A listed order has no ID, because the stage only has its hash.

## What was wrong

| Found by | Fault |
|---|---|
| The differential test against the independent model, 1.5% of its seeds | A bust reopened more than a version's quantity, if fills had exceeded it during a pending replace |
| The model's author, reading the page | A short sale without a reference price reserved only its limit. |
| A tester, with a long and a short position in one symbol | To undo an oversold fill, the bust of a sell covered the short position first, and so released collateral that was still needed. Raising the long one instead left the short position of an oversold fill. See [Busts](#busts) |
| A profile with bucket splits in the steady state | The reuse of duplicate windows advanced as fast as the table grew, so it never wrapped. Its test only had jumps of a whole second |
| Removing each condition of the shortcut in turn | Its test compared the state but not the output |

## Busts

A bust repeats its fill's values, which do not say how the fill was divided between the long and the short position.

| Option | Result |
|---|---|
| A fixed order of the two positions | Either order is wrong for an ordinary or for an oversold fill |
| Columns in the position's row for the oversold and the covered quantity | A full cover removes that row, and keeping it needs a sweep. The bust of an ordinary buy would restore a short position that an older buy covered |
| Columns in the order's fill totals | One order's fills can differ, and evictions depend on the sweep, so no model could predict a decision |
| **A table of the fills that changed a short position, by the hash of their values** | Exact also after other fills, and for the collateral. Other fills do not touch it |

The simulator's busts had random values, so none would have found a record. Half of them now repeat an earlier fill, and a stage that ignores the records fails 27 of 60 seeds.

The names of a closed order had separate totals, so a late fill counted only under the ID that it used. Their rows now form a circular list in a spare half of a column,
which costs a row for the own ID of a replaced order without fills.

The table of fills has a fixed 65,536 rows, which fit the spare memory and let the model predict its evictions. A limit that follows the memory would add about 4 bytes per open order.

## Speed

Median ns per request of `benchmarks/run-storage risk`, on a loaded Intel virtual machine. The versions of one row ran at the same time on one core, since
separate runs differ by 1.7 times with the core's other hardware thread. `078302f7` is the stage without these rules.

| Change | Standard: before, after | `078302f7` | `--brokerage`: before, after |
|---|---|---|---|
| The rules | 455, 453 | 319, 327 | |
| Decoding once, into objects; prefetching positions, instruments, replaces and windows | 455, 447: **no gain** | 319 | 1,269, 1,136 (in turn) |
| An index of groups with tags, without loops whose end is mispredicted | 435, 419 | 317 | 1,157, 1,141 |
| No second walk; gauges and spare slabs not per batch; a day order's sums apart | 494, 447 | 343 | |
| `PlainOrderPath`, and one hash update per removal | 412, 345 | 340 | |
| Huge pages for the heap; windows reuse their rows in place | 299, 312 after | 309, 318 | 977 after |
| The same with C1 only | 442, 445 after | 486, 486 | |
| Prefetching for requests that name a replace; no index prefetch for a position that stays; no update of a group by 0 | 308, 307 | | 1,008, 977; and 988, 952 |

Before the last row, each on its own two cores: `078302f7` 286 to 318, standard 232 to 279, and brokerage 895 to 947.

| Tried, not kept | Standard | Brokerage |
|---|---|---|
| Default-like inlining limits | 381 against 419; with the shortcut, none | 988 against 1,013 |
| Those and uncommon traps | 376 against 419, with the traps alone | 921 against 1,013 |
| The Serial collector, which has no load barrier | 378 against 419 | |
| Forced inlining of the cursor and the sums | | 1,029 against 1,013 |

I guessed that mispredicted probes were the cost, and the new index gained 4%. The machine has no performance counters, so I single-stepped the
benchmark with `ptrace` and counted: a standard request took 1,860 instructions with the rules and 1,420 with the shortcut, and a brokerage request about 4,100. No method
has over 11%. A reference costs 5 instructions with its barrier and null check, an array element 3 more, and a call about 20. A third of the time is in the prefetch passes.

A later profile of brokerage traffic (7,246 samples) was as flat: no call site has over 4%. The windows of duplicates take about 12%, mostly for two index updates
per order, and the lookups of the client's and the group's controls 4%. The last row of the first table is all that it gained, 3%, and its three parts were not timed apart.

So no local change reaches 120 ns, or 70% of the standard's rate where this stage is the limit. The candidates, none of them built:

| Step | Estimate from the profile |
|---|---|
| Rows outside the heap, without barriers and bounds | A third, of both traffics. It needs `Unsafe`, explicit freeing, and another memory budget |
| A buy reserves a count, and its fill creates the position's row | A tenth of brokerage |
| Decoding and hashing on a second thread | A tenth of standard, less the transfer between the cores |

## Memory

| Row | Columns | Resident bytes, with the index at its emptiest |
|---|--:|--:|
| Account | 13 | 145 |
| Position | 9 | 113 |
| Open order | 11 | 131 |

An open order is still budgeted at 240 bytes, although its row has grown by two columns and it now pays for a fifth of a position. That is because the
budget provides for a quarter of the rows changing during a snapshot, instead of all. Beyond that the stage waits for the snapshot.
The limits still follow the worst case of every table at once, so they do not yet admit the large size below on a 32 GiB machine: the policy needs a separate limit of positions.

One run of `benchmarks/run-storage risk DIR --brokerage --accounts 50000000 --open-orders 20000000`, with over 100,000,000 positions, had 27,480 MiB
of heap in use at its end, including the generator, the undo logs and any garbage. Its last three checkpoints had medians of 1,223, 1,392 and 1,464 ns per request, and
wrote 289 to 383 MB in 7 to 9 s. The longest batch per checkpoint took 0.5 to 1.5 ms of CPU, and twice 14 to 17. Its load was not timed; one with
10,000,000 accounts, 20,000,000 positions and 4,000,000 orders took 14 s.

While a table grows, a bucket's split adds 75 us to a batch of 100. Allocating a chunk of tags took up to 1.4 ms, and now happens on the worker. When the loaded machine
starved that worker, single batches took 11 to 14 ms. So the bound of 0.2 ms is still not shown.
