# Opening the data of 0.1.0 to 0.3.0

The rewrite changed every record, all three stages' snapshots and the sequencer's state, and data of a release must open whole.
[Formats](../docs/internals/formats.md#data-of-releases-before-040) has the resulting rules.

## The hard case

After SIGKILL under load the three logs end differently, the replicas hold different snapshots, and one machine may be down or empty.
The decisions of the tail were acknowledged under the old rules, and a risk replica cannot recompute them without the order stage.

| Option | Why not |
|---|---|
| A command that converts each machine offline | No machine knows which tail is committed. It would be a second consensus protocol |
| Require a clean stop with a final checkpoint | The releases have none, and a crashed cluster or a backup would not open |
| Convert the snapshots, and translate the tail's records for the new stages | The new rules decide some of them differently |
| Ship the whole old node, and switch processes | Three times the frozen code, with two transports |
| **Keep the log protocol, and log the switch** | Chosen. View changes, witnesses, transfers and rewinds work as they are |

The conversion stores nothing that a checkpoint does not, so it has no recovery code: a killed replica loads the old checkpoint again.

## Decisions

**The format version is in each batch,** in the highest byte of its first sequence number. A first plan gave new records new type codes, but
old logs hold whatever a faulty client framed, and a subscriber starts anywhere. The `Migration` record is itself in the old format, so only
the frozen code knows it.

**The frozen machines reproduce the releases' digests.** That was not needed for agreement, but it lets `rebuild` cross the upgrade, and it is the
test of the copy: `LegacyDigestTest` replays the recorded logs of 0.2.0 and 0.3.0 to every logged digest. With that test, the risk tables (24 classes)
and the decision store could be rewritten in a fraction of the lines. 0.1.0 had other digests.

**The old index is kept, not converted.** The first plan imported its entries into the new one, and failed on four points. An entry shows neither its type
nor its date, so each needed up to four copies. An archived one has only a hash of key and values. The order stage does not know which orders are open.
And 200,000,000 entries would take minutes, and fill the permanent index. Now a request that the new index lacks is translated to the old format and looked up
as 0.3.0 would have. The cost is below. A dated request after the upgrade date skips the lookups.

**Orders of 0.1.0 have no key** in the risk stage, only a sequence number and a value. While one may be open, both stages name all old orders by a hash of
their sequence numbers. The order stage says so in its copy of the `Migration` record, because it cannot tell such an order from a later one.

**Requests wait for a stable checkpoint.** Two checkpoints of 0.1.0 convert to different states ([why](bugs/bug-upgrade-fallback.md)). At first the leader logged that
checkpoint right after the record. The replay outlasted its timeout, and a real cluster became available 16 s after its last conversion. Now it waits for
the reply stage, and the gap was 1.9 s and 0.7 s.

**An earlier release refuses at its start,** because the log's and the stored files' versions rose. Without that it would have failed only at the `Migration`
record, after its recorder had opened files with new entries.

## Measurements

All on a machine that ran other tests at load averages of 25 to 85, so they are upper bounds. Single runs.

Thread CPU time per new order, on simulated disks, after two days of 1,500,000 and 4,000,000 orders:

| ns | Order | Risk |
|---|--:|--:|
| Replay in the frozen stages | 887 | 632 |
| Dated on the upgrade date | 1,796, 1,463, 1,184 | |
| Undated | 1,194, 1,109 | |
| Dated on the next date | 384, 281, 329 | |

So until the next date, and for undated requests for good, a migrated partition is limited to about 800,000 requests/s. Converting those 4,000,000 open orders
and 5,500,000 decisions took 4.5 s of CPU in all.

Real processes, with three hosts' directories on three cores, killed under load one machine after another, and killed again while replaying:

| Release | Requests | Last start until available | Retries that differ | Accounts that differ from the release's own export |
|---|--:|--:|---|---|
| 0.1.0 | 3,121,666 | 27 s | 0 of 82,418 | It has no export |
| 0.2.0 | 2,749,840 | 17 s; the release took 15 s | 0 of 40,000 | 0 of 60,000 |
| 0.3.0 | 5,311,945 | 43 s, with the 16 s above; the release took 22 s | 0 of 40,000 | 0 of 60,000 |

Afterwards each release refused all four roles' directories or the configuration, and changed no file.

## What remains

- The audit's replay of `pre-upgrade` directories stays in `server/audit`, which uses the migration and so cannot be used by it.
- The memory budget reserves nothing for the old index.

## Details at `5c76bcc3`

| Stage | Keeps |
|---|---|
| Order | The old index, in files named `legacy/…`, with up to 56 MiB of memory for each of its days and 2.75 bytes per ID, beyond the budget. A day of over 196,608 IDs goes at the fifth `end-of-day` at the latest, unless 0.1.0 or 0.2.0 wrote it |
| Risk | Everything. Open orders become undated, and expire at the next `end-of-day`, which may be one that fell into the downtime |
| Reply | The decisions of the two last days for good, in 8 bytes each |

Each of these searches the old index too, which takes about 1 µs. So on the upgrade date, and for undated requests, a partition decides
at most about 800,000 per second.

A fill names an old open order without `order_day`, or with the upgrade date. If a closed day may have had that order ID too,
it needs the date, and otherwise gets `order_day_required`. An old FIX OrderID still names exactly its order.

0.1.0 stored only the value of an open order. Such an order has no symbol, side, price or quantity, and every cancel matches
it. A fill releases its own value, and closes the order only if that equals the remaining one. Until the next `end-of-day`, the IDs
of that day are taken under every date.
