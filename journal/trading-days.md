# Trading days and clocks

One second of a wrong clock on the leader closed a day and expired 172,000 orders. The new day's start was that
clock's reading, so it lay in the future and FIX dated every order on the closed day. A repeated `end-of-day` closed a
second day. The options below were decided by counterexample; none has a measurable cost.

## Whose time counts

| Option | Counterexample |
|---|---|
| Followers refuse entries with an implausible timestamp | A wrong clock then stops commits, so safety would depend on time |
| The median of three clocks | With one member down there is no median, and three unrelated clocks have one |
| Two clocks within 1 s, compared at each report | After a pause, the leader reads both peers' queued reports. They agree, on a time in the past |
| **The same, and a step counts after 3 s** | Chosen. It also covers a brief step on a machine that runs all three members |

Batch timestamps use the agreed time too, carried on the monotonic clock while no two clocks agree. Otherwise one clock
could still falsify the audit's times.

## Where the date lives

A date in `EndOfDay` would need agreeing clocks for a close by command, and a new record layout in all stages. So a close
names only its day's number, and the leader dates the new day in a second record, `DayStarted`. Clients see an unconfirmed
start for one round. The same record corrects a start in the future, including one in a log without dates.

First design, wrong: a new leader took the close's timestamp as the start of an unconfirmed day. A cluster that was first
started by a leader a year behind, which then failed, would have closed day 1 at once. A timestamp is now trusted only in a
log that has no `DayStarted` at all.

Correcting a future start has its own hazard. If all clocks fall back to 1970, the day is dated 1970, and is overdue when
they recover. The leader therefore keeps the uncorrected record, and restores it when the clocks step past its start. That
memory lasts for one view: after a view change, two wrong clocks can still close one day.

## What an unnamed `end-of-day` means

| Rule | Counterexample |
|---|---|
| Close the day if its date is not after today's | Without a schedule there is no time zone. Closes at 00:10 and then 23:50 UTC skip a day, and a repeat across midnight closes two |
| Close the day if it is 12 hours old; otherwise succeed | A forgotten close at 08:00 makes the one at 17:00 succeed without closing |
| **12 hours closes, under 1 hour is a repeat, and between them the command asks for the number** | Chosen |
