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

## The first copy of several streams

An up-to-date subscriber now has a thread per sequencer, and a queue keeps the first copy of each entry. Catching up, outages and
lost positions remain with the reader of one sequencer. One selector for all streams would save a hand-over between threads, but needs
connects and reads that never block. It was not built.

One cluster of `run-lan 3 2` served all runs, with the generator on one core, and the subscriber and its probing gateway on another.
A temporary `FeedBenchmark` used 1, 3, 2 and no streams in turn for 5 s each, and began each round at another sequencer. The lag
covers the middle 4.3 s, or 2,150 probes. The host withheld at most 0.04 s per phase. Cells are each phase's p99 in ms; semicolons separate runs.

| Rate | Streams | Lag | Main job |
|---|--:|---|---|
| 100,000/s | 0 | | 1.6, 1.4, 2.2; 2.1, 2.6, 2.4; 2.7, 2.7, 2.8 |
| | 1 | 0.46, 0.79, 3.59; 0.56, 0.93, 1.04 | 6.7, 1.7, 4.3; 5.1, 2.9, 3.2; 5.6, 2.0, 2.4 |
| | 2 | 0.39, 0.44, 0.52; 0.93, 0.56, 0.98 | 3.2, 3.5, 4.7; 2.8, 2.5, 2.3; 3.4, 4.0, 3.3 |
| | **3** | 0.44, 0.60, 0.63; 2.09, 0.57, 0.60 | 2.4, 1.6, 2.3; 2.1, 2.3, 2.3; 3.4, 3.1, 5.2 |
| 200,000/s | 0 | | 3.9, 3.9, 4.0 |
| | 1 | 1.60, 1.09, 3.76 | 8.4, 3.4, 6.7 |
| | 2 | 0.94, 0.92, 0.96 | 6.1, 7.7, 6.4 |
| | **3** | 1.48, 1.03, 1.01 | 5.1, 7.7, 5.6 |

The first run has no lags, because the temporary benchmark also expected the probes of phases without a subscriber. The main job's
first phase was the slowest of every run, which probably biases it against one stream. Its p50 at 200,000/s was 1.5 to 1.8 ms without
a subscriber, 1.5 to 2.4 ms with one stream, and 1.8 to 2.3 ms with three. The lag's p50 was 0.10 to 0.23 ms throughout.

On a quiet host the gain is modest, and one stream lags much less than above. The clear gain is under a fault. The old and the new
subscriber ran side by side, while each sequencer in turn was stopped for 1 s within 12 s:

| Load | One stream: lag p99 / maximum | Three streams |
|---|--:|--:|
| Only the probes, 1,000/s | 176 / 255 | 0.41 / 2.0 |
| The 12 s before, without stops | 0.44 / 3.4 | 0.41 / 7.8 |
| 100,000/s | 179 / 186 | 1.41 / 7.9 |
| The 12 s before, without stops | 3.17 / 57 | 2.50 / 22 |

Both JVMs shared one core. In the last row, the main job also had a stall of 107 ms whose cause was not examined.

Two streams had a slightly lower lag than three, perhaps because all threads shared one core. Three were kept: they need no rule for replacing
a failed sequencer, and still leave a choice while one is down. The cost is that a live subscriber counts at every sequencer. So a partition
streams to 2 subscribers instead of 6, and serves 8 live ones instead of 30. Two more table entries are reserved for backups and refilling peers.

## Details at `5c76bcc3`

An up-to-date subscriber takes the first copy of each decision from all three sequencers, which stream to two
subscribers while the others fetch. A sequencer serves eight, so beyond that they use fewer sequencers each, up to 24 per
partition. One that is catching up uses one sequencer, and turns to the next after 250 ms of
silence. If all three have moved while it was away, it needs a `cluster.toml` with a current address.

### Speed

    benchmarks/run-lan 3 4 'benchmarks/run-feed $CLUSTER 400000 5 15'

This runs the standard load on emulated servers with a subscriber, then also with a backup, and then
with neither. The table has the p99 of three runs, in ms.

| | Subscriber | Subscriber and backup | Neither | Target |
|---|---|---|---|---|
| Requests | 2.37, 1.80, 2.17 | **4.53**, 1.98, 2.19 | 3.28, 1.87, 1.85 | 1.2 times that with neither. Missed once |
| The subscriber's lag behind the gateway | 0.39, 0.34, 0.37 | 1.00, 0.34, 0.35 | | 1 ms |

A subscriber reads the history at 1,800,000 to 2,900,000 events/s. The journal has runs on
2-core servers.
