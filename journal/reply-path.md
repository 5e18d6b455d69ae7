# Gateway traffic: requests and replies

## Problem

At 400,000 requests/s the reply stage took 0.65 to 0.8 cores, and the generator's process 0.85. The goals
were 0.3 and 0.35 cores, half the datagrams, and 250 ns per request in the library. **None was met.**
All figures are from one 8-core VM with all 12 nodes, 20 gateways and 65,000-byte datagrams.

Three alternating runs without spinning. The later build also has faster stages and a faster log, and its
shorter round trip makes more datagrams.

| Build | Reply stage (cores) | Generator (cores) | All datagrams/s | p50 (ms) |
|---|--:|--:|--:|--:|
| 7cda546 | 0.67-0.74 | 0.84-0.89 | 36,000-55,000 | 11-26 |
| With the changes below | 0.61-0.64 | 0.69-0.76 | 50,000-70,000 | 5-10 |

## Roofline

A datagram costs about 8 us at its two ends together. Twenty gateways that each send every 500 us make
40,000 datagrams a second, and get up to as many from each reply replica. With two prompt copies that is
0.96 cores before any work per request. So the goals need a coalescing delay of 1.5 ms or more, which
adds to the latency. The earlier datagram count was low only because a round trip took over 10 ms.

## Work per request

Sums of the symbols in one profile before and one after all changes.

| Change | Before | After |
|---|--:|--:|
| The reply stage stores and hashes runs of 1 byte per reply, not slots of 48 bytes | 137 ns | 51 ns |
| The library compares votes per run | 152 ns | 83 ns |
| It queues batches instead of single requests, and reads the clock once per poll | 183 ns | 174 ns |
| IDs pass as bytes, and the generator formats eight digits at once | 218 ns | 158 ns |
| The checker waits for the last answer | 0.26 cores | 0.04 cores |

The library still takes 390 ns per request, with its work per datagram. The batches were expected to save
most of their row. The same code is about three times slower beside a busy cluster than alone, so the
instruction count was a poor guide.

The batches also brought a bug that 400 simulator seeds did not show: only one left per coalescing delay.
It raised the p99 to about 30 ms, and caused refusals with 200 gateways. It now has a test.

## Datagrams

Runs of one build differ too much, so the variants alternated every second within one run. Rows are
medians of 7 seconds, with spinning nodes. `git show 4346c72:benchmarks/reply-path-variants.patch` adds them to commit
8d8608c. In a control run on an earlier build, nine identical variants had a p50 from 5.7 to 11.6 ms.

| Variant | p50 (ms) | p99 (ms) | All datagrams/s |
|---|--:|--:|--:|
| **Coalescing for 500 us; the third reply copy is withheld** | 2.01 | 9.1 | 148,000 |
| Three prompt copies | 2.02 | 9.0 | 162,000 |
| The third copy is requested only after 5 ms | 2.18 | 8.7 | 142,000 |
| Coalescing for 1 ms | 2.83 | 9.0 | 107,000 |
| Coalescing for 2 ms | 2.72 | 8.3 | 99,000 |
| Gateways send on a common grid of 0.75 ms, and the leader stamps just after it | 2.16 | 9.9 | 116,000 |
| The same with 1 ms | 2.28 | 8.1 | 95,000 |
| The same with 1.5 ms | 3.14 | 8.4 | 70,000 |

Another run, with medians of 5 seconds:

| Variant | p50 (ms) | p99 (ms) | All datagrams/s |
|---|--:|--:|--:|
| **As the first row above** | 2.67 | 9.2 | 128,000 |
| Three prompt copies | 3.23 | 10.6 | 116,000 |
| Coalescing for 250 us | 2.85 | 14.5 | 145,000 |
| Coalescing for 1 ms | 2.44 | 11.4 | 108,000 |
| Confirmation at the gateway | 3.13 | 13.2 | 120,000 |

The wrong guess was that fewer datagrams would shorten the tail. Halving them left the p99 where it was.
The grid would also need synchronised clocks. So the delay stays at 500 us, within a quarter and an eighth
of the round trip. The quarter applies to faster machines and was not measured separately.

**Confirmation at the gateway** sends a reply on the first copy, with the six marks. A replica whose marks
were incomplete sends them again. It gained nothing here, and was not tried between machines, where it
could save a hop.

**One body with small confirmations** was not built. A run of ten replies has 38 bytes, fewer than the
envelope and tag around it, and the cost is per datagram.

## The third copy

It is withheld only under load, so a lone request gets three prompt copies. The gain on one machine is
within the noise: the leader paces its rounds by the pipeline's delay, and spends what is saved on more
rounds. It stays because it removes up to a third of the reply datagrams of a round.

| How the standby learns that it is needed | Assessment |
|---|---|
| From the peer's ejection | That is a pause, which P6 forbids |
| From marks that the reply replicas exchange | Six more datagrams per round, and blind to loss towards the gateway |
| **From the gateway's NAK** | No traffic while all is well. Covers a crashed, slow, lossy or wrong peer |

After a crash, six of a session's first 2,700 reply datagrams wait for a NAK, and then one in 2,048.

## Hundreds of partitions

A gateway had a socket with 320 KiB of buffers for each partition, and polled them all. An active
session exchanged 60 probes and statuses a second, twice the traffic of 8 requests a second. Now one
socket and a tree of deadlines serve all partitions. With 250 partitions such a session probes about every
5 s, unless it has seen loss or silence.

## What did not help the generator

| Tried | p50 (ms), alternating runs |
|---|---|
| **ZGC with reduced inlining** | 3.7, 2.4, 3.0 |
| The serial collector with huge pages | 3.1, 5.6, 3.0 |
| Default inlining | 3.9, 4.0, 3.1 |
| Both | 3.3, 4.7, 5.5 |

One sender thread submits 99% of the requests within 0.9 ms of their time. Two took 1.3 ms, and raised
the p50 from 2.0 to 2.9 ms (one run each).

## The design at that time

The manual has the [current one](../docs/internals/protocols.md#links-between-groups).

### Replies

Each reply replica sends a session's replies as soon as the order and the risk stage have endorsed them for its slot.
A *run* answers consecutive requests of one batch, and its digest covers the chained digests of all stages.

The client confirms a run when two replicas have sent equal bytes in the same epoch. Their slots differ, so two
distinct replicas of every stage have computed it.

| Part of a run | Bytes |
|---|--:|
| First request number, first sequence number, digest, count and length | 28 |
| Each reply: its reason and two flags | 1 |
| The original sequence number of a duplicate | 8 |
| The answer to an account query | 24 |

A client that gets no confirmation for three round trips, at least 5 ms, sends all three replicas a `ReplyNak`.
