# An undated retry was executed again after two closes

**Found by** an independent tester (a model). A deposit of 1,000, two closes and its unchanged retry gave a balance of 2,000.
A schedule closes every calendar day, so Friday's file on Monday was enough.

**Cause.** Requests are undated by default, and the index kept two days.

## Options

| Option | Result |
|---|---|
| Reject every undated request that moves money | Not built: it breaks the default of every interface |
| Keep every day | Not built: 25 bytes per ID for good, and each undated request probes each day |
| A permanent day in the same index | Not built: its recent entries take 152 MiB, so 12 nodes would no longer fit 4 GiB |
| An archive that drops its oldest generation | Not built: after the first drop no undated request can be proved new |
| An archive of all requests that move money | Not built: the deposits of the standard load alone would outgrow its memory within hours, and then read a file each |
| **A permanent archive with runs of an eighth of the size, and a bound** | 24 MiB. It takes dated requests, which cannot repeat unchanged, only up to 2^22 entries. At 2^29 it rejects new undated ones as `day_required` |
| **Up to two earlier days while they fit beside the previous one** | Covers the other types over a weekend at any volume, and costs nothing while each day is large |

The order stage does not know decisions, so an old retry gets `day_expired` with the original's day, which every front end
already reports as "may have been executed". A rejection would invite the caller to enter the deposit under a new ID.

The kept days are bounded by fixed entry counts, not by the run size or the machine's memory, because decisions depend on them.
A large day also has a maximum age. Without that, a cluster that refuses orders for its disk would have only small days, and
never free the large one.

## Old logs

The rules have a version, which is one more byte of each `SessionOpened` record. Clients of an older release cannot connect, so each new
request follows such a record, and each older one is replayed under the first rules. A record type of its own would have needed
sequencer state, a policy, and a gate before client input. Stored files have version 4, so that an older release refuses them.

## Cost

An order replica takes up to 68 MiB more, and its minimum share for locators fell from 64 to 32 MiB. The archive takes a sixteenth
of that share. A large day followed by small ones is freed by its fifth close, not its second.

## What remains

This left out orders, later dated transfers and the requests of an older release; see [their fix](bug-dropped-days.md).

**Tests.** `EarlierRequestsTest`, `UpgradeTest`, and `RetryChecker` in every simulated run.
