# Clients, undated requests and the record format

## Problem

Two clients of one account could both get New for one order. Each interface guessed the day of an
undated request, so a deposit file that was replayed after the close doubled every balance. Fills
and old cancels needed other records and rows too, and the data of `4346c72` had to open unchanged.

## Records

| Option | Result |
|---|---|
| New record types beside the old ones | Not built: every reader of the log would need both for good |
| **Optional fields after the last ID, and a flag in the sign of the trading day** | An old entry is a dated request without a client. One class, `RequestReader`, reads both |

An old log reserved 24 bytes per record for the stages' output, and its batches are replayed as
they are. A fixed layout with the order's key needs 41 bytes for an order that logged 39. So orders
and cancels are packed, and an account's state omits a filled exposure of 0.

One decision changed: a record type that no schema has is always `malformed`. The library sends none.

## Fingerprints and tags

A retry may omit its client, and a cancel its symbol or side: an operator repeats a FIX request, or an
HTTP client repeats a cancel. Each omitted part must match, so one hash of everything cannot work.
A cancel needs four separate comparisons. At 40 bits per hash, that is at least 122 bits.

All sizes are computed. Disk bytes are those of a run's entry, without and with a client.

| Option | Bits: values, client, symbol | Memory | Disk | Result |
|---|---|--:|--:|---|
| `4346c72` | 64, none, none | 28 | 22, 22 | Another client gets the first one's decision |
| Tags inside the fingerprint, by exclusive or | 36, 28 (a cancel 16), 12 | 28 | 22, 22 | Built first, on the wrong guess that a wider entry rewrites up to 50 GB per replica. Another symbol passed once in 4,096 |
| 32-byte entries, aligned to cache lines | 96 in all | 32 | 26, 26 | Too few for a cancel |
| Client numbers from a table | 40, exact, 38 | 32 | 26, 26 | Still too few, and the table needs a bound and a rejection |
| Tags in a second array, with their own tail files | As below | 36 | 22, 30 | Old tails load unchanged, but each retry takes another cache miss, and each snapshot syncs twice as many tail files |
| 64 bits of tags, one entry width per file | As below | 36 | 22, 30 | One FIX request among 2^20 widens all of them |
| **64 bits of tags, and a flag per entry on disk** | 64, 40, 40 | 36 | 22, 30 | A block without tags has the old format, so no run is rewritten |

The tags hold the client (40 bits), the side (2, exact) and 22 bits of the symbol. Its other 18 bits
change the fingerprint by exclusive or. So values keep all 64 bits, except when only one of the two
requests is a cancel with a symbol; then they keep 46. The tags are keyed by the cluster's secret, but
not by the request. Two clients thus collide always or never: among 1,000 names, any two with a
probability of 5 x 10^-7. A tag that varied by request would give every conflict a new chance.

A new ID still touches one random cache line, because the ring is written in sequence. A retry's entry
spans 1.5 lines on average instead of 1.375, and both are loaded together. The ring grows by 24 MiB per
day, and a snapshot's tail by 29%. The upgrade widens only that tail, at most 29 MB per day.

A fill's order day was left out at first, so a fill that was corrected to yesterday's order passed as a
retry. It needs no tag: the fingerprint adds the order's age in days, which is 0 if the day is omitted.

## Undated requests

The library still writes its day into the record, because an `unknown` result must name the only
day on which the request can have been executed. The order stage also searches the other day.

The first rule made every match in the previous day ambiguous. A request that had missed the close
by a millisecond then could not be sent again. The order stage now keeps the sequence number of the
close, and ignores later entries.

A request that misses the close may have an ID that the closed day has with other values. That is normal
for a client whose IDs start again each day.

| Answer | Result |
|---|---|
| `id_conflict` | Used first. The caller concludes that the ID is taken, although the same request would now be executed. The library does not learn the new day, and HTTP does not resend |
| Execute it today | After a lost answer, the result would name a day on which it was not executed |
| `ambiguous_day` | Says that the closed day has an equal request, which is false |
| **`day_closed`, not recorded** | Rejected at first, because a retry dated on the closed day gets `id_conflict`. But P2 is about the ID's one effective decision, which stays. Both answers are true, and neither changes anything |

A conflict in the current day names that day, also if the gateway still assumed the closed one.
[Assumed days](assumed-days.md) covers a retry after a lost `ambiguous_day`.

## Migration

New columns and tables are 0 or empty after a load, and add nothing to the state hash. So an old
manifest verifies as it is. `Format2MigrationTest` continues from snapshots that `4346c72` wrote.

### Cancels of migrated orders

The risk stage of `4346c72` kept only an order's value, so any symbol and side cancelled it.

| Option | Result |
|---|---|
| Reject every cancel that has a symbol | FIX always sends one, so its clients could not cancel |
| Accept it with a reason that says "unchecked" | The wrong order is still cancelled, and every client must learn the reason |
| **Find the order's fingerprint** | It hashes side, symbol, quantity and price. The cancel has the first two, and the value is the product of the others |

The order stage passes the fingerprint and its key with the cancel, on the day of the upgrade only.
The risk stage tries each divisor of the value as the quantity: 160 for an order of 4,125.00. Counting up
to the square root would take 3 x 10^9 steps for the largest value, so it factors the value, by trial
division and then Pollard's rho method. A side without a symbol cannot be checked, and is rejected.
A batch now reserves 47 bytes for a cancel's output instead of 31, which matters only if its record is shorter.

### Warm-up accounts

Their rows had 64-bit keys, and the new risk stage looked for 32-bit ones. So the rest of the old log
cancelled none of their orders, which held capacity and could turn a replayed acceptance into
`too_many_open_orders`. Dropping the rows at the load fails too: it changes the state hash, and a replayed
rejection could become an acceptance. The keys now match. The first `OpenOrderLimit` record, which the new
leader logs after the old log, removes the accounts like a mass cancel.
