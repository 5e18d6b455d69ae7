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

## The client in the index

| Option | Result |
|---|---|
| A wider entry | Not built: it rewrites up to 50 GB per replica at the upgrade |
| Client numbers from a table in the order stage | Not built: exact, but the table needs a bound and a rejection |
| **A 28-bit hash of the name, combined with the fingerprint by exclusive or** | Old entries have the tag 0, which matches every client. Values keep 36 bits |

A cancel's symbol and side were first left out of the fingerprint, so that an operator's retry of a
FIX cancel, and a resend across the upgrade, match. But then a resend with another symbol was
reported as Canceled with that symbol. They now have a tag of their own, which takes 12 of a cancel's 28 bits.
Mixing them into the client's tag was tried first: it makes an HTTP retry of a FIX cancel a conflict.

## Undated requests

The library still writes its day into the record, because an `unknown` result must name the only
day on which the request can have been executed. The order stage also searches the other day.

The first rule made every match in the previous day ambiguous. A request that had missed the close
by a millisecond then could not be sent again. The order stage now keeps the sequence number of the
close, and ignores later entries.

A request that misses the close, and whose ID the closed day has with other values, gets
`id_conflict` as before. `day_closed` was tried, but it cannot be recorded under that ID, so a retry
with the result's day would get another answer.

One gap remains. If `ambiguous_day` is lost and the caller gets `unknown`, a retry that is dated
with that result's day is executed. Repeating the request undated is safe.

## Migration

New columns and tables are 0 or empty after a load, and add nothing to the state hash. So an old
manifest verifies as it is. `Format2MigrationTest` continues from snapshots that `4346c72` wrote.
