# The live path of the feed

## Problem

A decision should reach a subscriber within 1 ms of its gateway, at p99. It took 2.5 to 5.2 ms, although the median was 0.35 ms.

A temporary build stamped each hop, on three emulated 4-core servers at 400,000 requests/s. The cells are the range over
28 windows of 2 s in four runs, in ms. Half of the windows had a backup running.

| Hop | p50 | p99 |
|---|--:|--:|
| From the gateway's result until the sequencer has joined the entry: at the leader | 0.03 to 0.05 | 0.3 to 0.4 |
| The same, at a follower | 0 to 0.02 | 0.2 to 3.3 |
| Until the connection's thread has signed a response | 0.08 to 0.20 | 1.4 to 4.9 |
| Until the subscriber has verified it | 0.11 to 0.17 | 0.6 to 3.7 |
| Until its handler has the event | 0.02 | 0.1 to 0.4 |

The connection's thread ran for 0.21 to 0.28 of the time, and waited for a core for another 0.33 to 0.47. Each response woke it
twice, on cores that belong to polling threads.

## Options

| Option | Result |
|---|---|
| Keep the authenticators, instead of deriving a key per message | The thread's CPU fell from 0.28 and 0.24 cores to 0.21 and 0.23. The lag stayed |
| Datagrams from the sequencer or the reply replicas | Not built: it needs its own flow control and repair, and an open port at the subscriber |
| **The polling thread writes to the subscriber's TCP connection** | No thread has to wake. A full socket ends the stream, so a slow subscriber costs nothing |

A stream also ends after 1 s, and when sending takes over a quarter of the polling thread's time, as it can before the code is compiled.

## Result

`benchmarks/run-feed` with the same stamps, phases of 10 s, and a backup that did not wait for a checkpoint. The host withheld 4 to
88 CPU seconds per run, so the main job's figures do not compare. Times are in ms.

| Variant | Withheld, s | Lag p50 / p99 | With a backup | Main job's p99: subscriber, and backup, neither |
|---|--:|--:|--:|---|
| Fetching, from the leader | 88 | 1.02 / 6.2 | 0.95 / 5.2 | 11.8, 9.3, 9.8 |
| Stream from a follower | 37 | 0.22 / 4.0 | 0.18 / 3.0 | 9.3, 4.1, 7.3 |
| | 10 | 0.19 / 3.0 | 0.21 / 3.2 | 5.0, 6.1, 7.3 |
| Stream from the leader | 62 | 0.18 / 2.6 | 0.83 / 6.9 | 4.9, 15.7, 33.6 |
| | 4 | 0.33 / 227 | 0.25 / 3.2 | 8.2, 31.6, 4.1 |

In most windows, the hop from the join to the signed message now has a p99 under 0.2 ms. The next hop, into the subscriber's
thread, kept its 1.3 to 3.6 ms. The guess that BBR paces the bursts was wrong: a plain stream of that shape had a p99 of 0.18 ms with
BBR and 0.17 to 0.20 ms with Reno. The subscriber shared its cores with the generator's spinning threads, so the benchmark now separates them.

The 227 ms arose before the join. The probable cause is a starved record writer, whose full ring holds back the join. The
writer paused between blocks until the ring was half full, and now stops pausing at an eighth. That change was not measured.

With 12 nodes on 5 cores and the subscriber on two others, its thread waited for a core only 1% of the time. The lag's p99 was
5.7 ms at 100,000/s on a new cluster, and then 1.6 and 3.6 ms at 250,000/s, mostly before the join. A gateway takes the two fastest
chains, whereas a subscriber waits for one sequencer. Taking the first copy of two streams would be the next step.

## A slow subscriber

With all nodes on 8 cores at 200,000/s, `follow` was stopped five times, for 0.05 to 4 s. Its output through sequence number 4,000,000
equalled a later read of the history. Each second's p99 stayed between 4 and 11 ms, as in runs without a subscriber.

## Preferring the leader

The leader's join is rarely late, so commit `188a3a68` moved live subscribers there. The lag above shows no gain. With 12 nodes on 5 cores at
100,000/s, a subscriber raised the p99 by factors of 0.9, 1.5 and 1.2 at the leader, and 1.2, 1.2 and 0.8 at a follower. It was removed.
