# The restart of a sequencer

## Problem

At 400,000 requests/s a killed sequencer was active only after 8.4 s. Its log begins at the fallback checkpoint, so it holds 10 to 20 s of
requests. The sequencer read and hashed all of that to find the end, read it again to apply it, and copied it into a ring of 192 MiB.
It then fetched everything since its outage.

Times below run from `up`. The tunnelled VMs of [the compilation entry](restart-compilation.md) carried 250,000 requests/s.

## Changes

| Change | Observation | Effect |
|---|---|---|
| `log-base` also holds a resume point at the stable checkpoint, and the extents before it | The scan covered 15 s of log on average, and now 5 | At 400,000/s the log is open 0.6 to 1.4 s after the first log line, not 1.1 to 1.4 s |
| The ring keeps only what the order stage may still need | Page faults took 1.9 CPU seconds in one profile | Not timed alone |
| A member that lacks over 1,024 entries before the donor's resume point installs that snapshot | The replicas of a restarted machine request a checkpoint anyway, so nearly the whole gap precedes it | With the next row: readmitted after 9.2, 9.3 and 13.1 s, not 13.5 s and twice over 16 s |
| Four fetches at a time | One fetch of 1 MiB took 25 ms, and the cold polling thread 12 ms more to start the next: 27 MB/s, against a stream of 15 | Not timed alone |

A request names its chunk as "the third after this index", because only the donor knows where its extents end. Ranges of indexes would make it read most extents twice.

## Costs

- A restart no longer detects corruption between the two checkpoints. Those entries serve only a rewind to the fallback, which reads them from a peer, and a lagging
  member, which now gets the resume point's snapshot instead.
- A member that skips holds no copy of the log before the stable checkpoint, until the next one is stable. So it skips only while both peers work.
  Its audit record has a longer gap, which it refills from theirs.
- The donor's four threads took 155 to 220 ms of CPU time in the second after a paused member resumed.

60 simulator seeds also passed with a threshold of 4 entries instead of 1,024.

## Cold start

All three VMs lost power, or two were killed, at 75,000 requests/s with 1,472-byte datagrams. The replicas begin their replay after 2 to 3 s.
It then runs at only 150,000 to 320,000 requests/s, so the age of the stable checkpoint decides: the partition was available after 4.0 to 8.6 s in seven
restarts, with 590,000 to 1,500,000 requests to replay. In that build a new leader took its first checkpoint after 0.5 s.

- **A failure:** the first version cut a restarted ring to the flow window unconditionally. In a cold start the order replicas then fell off the ring,
  and the rewind cost 1.7 s more: 4.6, 5.5, 8.9 and 14.3 s. The cut now follows the order stage's reports.
- In the longest of those runs each view change had restarted the checkpoint timer, so two restarts shared one checkpoint.
- During that rewind a sequencer sent 399 MB for about 2,200,000 requests, probably because the order replicas subscribed to remote sequencers. That remains.
- Sending the first NAK to the sender on the same machine, without a budget, replayed 199,000, 200,000 and 200,000 requests/s. The rotation replayed
  147,000, 160,000, 252,000 and 320,000. It was not kept.
