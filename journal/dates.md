# Dates from logged boundaries

**Problem.** A request's key now contains the date that its sender gave it. Over FIX that is the date that contains
TransactTime, so every gateway must map an instant to the same date, for good. The numbered days could not offer that: a
day began when a close was logged, its start was confirmed later, and it could be corrected. That took `ClosePlan`,
`StartKind`, `RestoredSchedule` and 229 lines of policy, and eight `bug-*` entries.

**Design.** Three entries, which the leader derives from the clocks and the schedule:

| Entry | Meaning | Changes |
|---|---|---|
| `DayBoundaries` | The ends of some dates. A date contains an instant if both of its boundaries are logged | Never |
| `TradingDayChanged` | The current date, the latest that accepts requests, and the first that must not be dropped | Both ways |
| `EndOfDay` | Expires orders. Its number is a compare-and-set | |

A clock selects `TradingDayChanged`, and so a decision. Only the boundaries select a key.

**Options for the boundaries.**

| Option | Why not |
|---|---|
| Log the schedule, with its zone | Gateways would evaluate it with their own time zone data, which differ after a change of law |
| Log every date up to the clock, and extrapolate backwards | Two clocks that jump by 100 years would fix the schedule for 100 years, in 200 ranges |
| Log a promise "this date lasts at least until T", and renew it | A new schedule would apply the same day, but an idle log would grow, and a stale gateway would stop within minutes |
| **Sparse ranges of equal UTC offset** | Chosen. A jump costs one range. Eight ranges, or four years with daylight saving time, take 64 bytes of each `SessionStatus` |

An instant outside the ranges has no date, and its request is not sent. The first planner looked a week back in a full
table, and would have logged and evicted the same ranges for ever after eight schedule changes in a week. It now stops at
the first logged date (`keepsUpWithMoreSchedulesThanTheTableHolds`).

**Clocks (P13).** Leaving a date rejects its orders, so that needs two clocks. Opening a date rejects nothing, so one clock
may do it when no two have agreed for 5 s; otherwise FIX would stop at the next boundary. These were rejected:

- *The current date never decreases.* After a jump of a week, FIX would get `day_closed` for a week.
- *Keep exactly the two latest dates.* After that jump and its return, the next date would drop either yesterday or the
  future date, which could then never open. So only dates before the previous current date are dropped.
- *The current date always follows two clocks.* Clocks that fall back onto a dropped date would make the library date every
  request on it. The state has the set of dates that may be dropped, in two bit sets of 2.6 KB, and the date then stays.
- *Limit how fast dates advance, by the monotonic clock.* A downtime has no monotonic clock, so it would need an exception.

**What remains.** Clocks that stay ahead across two boundaries drop a future date that had requests, and FIX cannot trade
on it. Any bounded retention has such a case. A single machine's steps are no longer logged: each sequencer counts those
that it has seen, so one that starts after a step takes it for a downtime. That replaces the inference from boot times,
which had needed four fixes. At first that rule applied to every cluster on one address, which would have stayed a week
ahead after two of its processes had returned from a jump. It now ends once two clocks have differed for 2 s. Partitions agree on a boundary only if they read a new schedule on the same date; a key
depends only on its own partition's calendar.

**`end-of-day`.** Once per date would need no number, but a repetition across midnight would expire newer orders, and a
second expiry on one date would be impossible. The command therefore decides by the age of the last expiry, as before.

**Checkpoints.** The limit of 4,000,000 requests meant one checkpoint per second at the peak. Without any limit, a rewind
would replay 40,000,000. The default is 16,000,000: 4 s at the peak, and the usual 10 s up to 1,600,000/s. That is
calculated, not measured.
