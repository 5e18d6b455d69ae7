# A request's key is a function of its bytes

## Problem

The order stage inferred part of a key: an undated request belonged to "the current day", which an operator's command or a
schedule changed. A retry that crossed such a change had another key, and each repair added a search.

| What failed | The patch | What it left |
|---|---|---|
| [A retry after a close executed again](request-identity.md) | Search the previous day, and answer `ambiguous_day` | Gateways had to [assume days](assumed-days.md), which a paused one got wrong |
| [A retry after two closes executed again](bugs/bug-old-retry.md) | Two further days, and an archive with runs of an eighth of the size | [New clusters stalled](bugs/bug-index-write-stalls.md) behind its flushes |
| [A conflict executed on the next day](bugs/bug-conflict-across-close.md) | An entry per conflict, under a second key | One more lookup for every request and kept day |
| [A fill released another day's order](bugs/bug-ambiguous-fill.md) | Ranges of order IDs, 18 MiB | Copied on the polling thread at each checkpoint, for 1 to 29 ms |

An order took up to ten lookups, and [two cases could provably not be closed](bugs/bug-dropped-days.md): a bounded state cannot
tell an old undated ID from a new one. So the bound must be visible, and the date must come from the sender.

## The rule

The date as sent selects a table, and 0 selects a permanent table with a logged capacity. A fill's key is its ID's key with
constant bits flipped. No clock is read. `IdentityRules` and `KeptDates` have about 550 lines, and `RequestIdentityTest`
runs each of its tables as one batch, with a reload after each record, and with all earlier entries on disk.

| Question | Choice | What speaks against the alternatives |
|---|---|---|
| Which dates are kept? | The two latest up to the current date, and any future ones, at most 8 | "The two latest" was the first idea. After clocks jump a week ahead and return, the future date takes one of the two slots for a week, so each real date would drop its predecessor at once. Dropping the future date instead would lose that whole trading day, because a dropped date must never open again |
| How is a dropped date known? | A set of 65,536 bits | A watermark would expire the unused dates that a jump has skipped |
| May an unused past date open? | Only as a third table, and it drops nothing | If it counted as one of the two latest, one stray request could expire a date that clients still retry. If it never opened, the first request of a quiet date would be lost when it arrives just after the boundary |
| An undated request finds a dated original | Its entry is copied to the permanent table, with a flag | Without the copy, the same undated bytes get `duplicate` today and execute once that date is dropped. The flag keeps a fill from taking the copy for an undated order |
| An undated request has a dated original's ID, but other values | `id_conflict`, with the same copy | Executing it is consistent with the keys, but a client that drops the date and changes a value more likely has a bug |
| Could a dropped date have an open order? | One flag per date, which an end of day clears | "Always, once a date was dropped" is simpler, but then every fill of an unknown order needs a day that nobody knows |
| Does a decision query find a fill? | Yes, if no other request has the ID | `not_found` for an executed fill would invite a new ID |
| When may the reply stage forget? | The order stage sends the first sequence number of its kept dates, at each calendar change | A date years ahead would retain every decision until then, so dates over 14 days ahead do not count |

## Old entries

A builder was planned that would import the old index into one table, by two content keys. It was dropped before it was written:
an old entry has no type, so the order replica cannot know which are fills or open orders, and the stage would have kept two old hash
rules. The migration keeps the old index read-only instead, behind `MigratedRequests`. That also freed the fingerprint, which is now
four rounds of a 64-bit mixer, and the tag that marked orders, which took 8 bytes of disk each.

## What remains

- At first a full permanent table answered an undated retry of a dated request without a copy. Once its date was dropped and the capacity raised, that
  request executed. `day_required` would report a live order as rejected, so the copy now ignores the capacity.
- An undated request takes one more lookup per kept date; see [the costs](order-stage-batches.md).
- If clocks stay a week ahead across two boundaries while clients send those dates, the real date is dropped. Until the next real date,
  only undated requests execute.
