# Running the stages during the log write

## Problem

A request waited for the log write, about 0.45 ms with its two hops, and then for the stages, 0.28 ms on 3 x 8 cores and 0.44 ms on 3 x 4. In a burst the stages
take over 1 ms. Earlier estimates rejected an overlap, because a replica that has applied a truncated entry must reload a checkpoint, and a failover must take under 1 s.

## Design

The cost of a rollback matters only if a single fault can cause one. A view change already takes the voters' logs from memory. So an entry that **two sequencers hold in
memory** survives every single fault, exactly as in Viewstamped Replication without disks. The write only protects it from the failure of both.

| Part | Change |
|---|---|
| `Speculator` | A follower emits an entry on receipt, and the leader when a follower has acknowledged that. Entries that can hold a control record wait for the commit, so no checkpoint or epoch is speculative |
| `CommitSender`, `CommitMatcher` | A sequencer sends each commit's index and digest to a reply replica, which releases a batch only if it was computed from that log. Every batch also names the last commit before it |
| `LogWitness` | It stores and contradicts by committed entries only. An order or risk replica confirms a log only if that also has its newest speculative entry |
| A lost entry | The sequencer that still runs withdraws it. Two senders then outvote the replica, as after a wrong computation. No new recovery path exists |

The price is seven more datagrams per round, so machines with more than two nodes per core do not speculate, and none does [at 1,400,000/s or more](performance-fe40129b.md#at-saturation). And when two sequencers fail within one write, the outage
includes a reload of the stages.

## Options

One checked run per column at 400,000/s on an EPYC VM, with the options rotated every 2 s. A cell is the median second's p50 / p99 in ms, of three or four seconds.

| Variant | 3 x 8; CPU wait on the host 3.8 s | 3 x 4; 27.6 s |
|---|---|---|
| No speculation | 1.13 / 2.02 | 2.11 / 5.5 |
| **Speculation** | 0.92 / 1.56 | 1.46 / 4.0 |
| Without the followers' acknowledgement, so the leader's chain starts late | 0.96 / 1.82 | 1.58 / 4.4 |
| Rounds 120 us apart instead of 200 | 1.02 / 2.03 | 1.52 / 4.7 |
| That, and 16 datagrams per round trip from each gateway instead of 8 | 1.13 / 2.41 | 1.73 / 5.0 |
| One write in flight, and rounds 300 us apart | 1.00 / 2.72 | 1.36 / 4.5 |

Not built: the leader emits when it stamps. Its isolation, a single fault, would then lose entries that every order replica can have fetched from it.

## Checks

The simulator now checks a replica's batch when an entry is committed at its index, and counts it as lost if that is another one. So an answer before the commit fails,
and so does any lost batch in a scenario with a single fault. `LostSpeculationScenario` forces losses by two or three failures.

## Afterwards

**A commit named only its last entry.** One write commits two or three batches in a burst, and a reply replica could match only the last of them. In a trace on 3 x 4, the requests
around the p99 were released 350 us after the reply stage had applied them, although they were committed 700 us before. The message now has the digest of every entry.

**Fewer datagrams and rounds gain nothing.** The leader's thread was 89% busy on a Xeon, so the guess was that the gateways' eight datagrams per round trip saturate it.
The same rotation, on a quiet EPYC host (CPU wait 0.6 and 0.1 s), with three seconds per cell:

| Variant | 3 x 8 | 3 x 4 |
|---|---|---|
| **Eight datagrams per round trip, rounds at least 200 us apart** | 0.89 / 1.68 | 0.98 / 2.23 |
| Five | 0.95 / 1.71 | 1.07 / 2.29 |
| Three | 1.00 / 1.74 | 0.96 / 2.15 |
| Two | 0.91 / 1.60 | 0.97 / 2.13 |
| Four, and rounds 140 us apart | 1.07 / 1.88 | |
| Four, and 280 or 300 us | 0.98 / 1.83 | 0.97 / 2.27 |
| Four, and 400 us | | 0.99 / 2.11 |
| Four, and [merged replies](reply-merging.md) | 1.04 / 2.20 | |
| Four, and a generator's tick of 12 us instead of 100 | 0.89 / 1.84 | |

The optimum is flat. What a longer interval adds, it takes from the queues at the leader, the shared disk and the reply stage's sends.

**A wrong first copy.** `ReplyMergingTest` showed that one wrong risk replica delayed all three reply replicas by two rounds if its copy arrived first everywhere: each dropped its own
source's copy as redundant, and later had to request it. A source's copy now replaces a different one that is neither consumed nor endorsed.

| Planted bug | Failed seeds of 8 in `LostSpeculationScenario` |
|---|--:|
| The reply stage does not wait for the commit | 6 |
| It matches a commit by its index alone | 4 |
| A sequencer does not withdraw a lost entry | 0: the two others outvote its stream. `SpeculationTest` catches it, by making that stream a replica's only source |

At first only the prober's answers, one per 10 ms, and the feed were checked on arrival. That caught the first bug in one seed, and five failed only after an answered entry was lost.
Now every answer of the load is checked on arrival, which catches it in 7 of the 8 seeds, with or without a loss.
