# Charging file reads to their session

## Problem

A retry or query of an old ID reads an index block and a decision. A stamped request is never
overtaken, so every gateway waited for those reads.

## Design

| Option | Result |
|---|---|
| Prefetch every request before it is stamped | Not built: a hop for all, and every ID hashed twice |
| Only throttle the session | Not built: each read that remains still stops the stream |
| **Prefetch and throttle only a session over its budget** | No message and no hop for other traffic |

Each order replica keeps a leaky bucket per session (`ReadBudgets`), and reports an overrun to the
sequencers. For the next 2 s the leader sends that session's queued requests to the order replicas,
and stamps them when two have done the reads, or after 50 ms. An order replica also tells its reply
replica which decisions to read. The session is paced only while one without an overrun is sending.

## Measurements

One 32-core virtual machine with all nodes and one disk. `--traffic cold-retries` at 500,000/s, of
which one gateway offers 100,000/s of old retries. Runs of 8 to 12 s, one per row, every answer
checked. The latency is that of the other gateways, and the standard traffic ran at 400,000/s in the
same minutes with the same eviction from the page cache.

| Version | Eviction | p50, ms | p99, ms | Standard p99, ms | Note |
|---|---|--:|--:|--:|---|
| No charging | 0.5 s | refused | 850 if decided | 103 | 54% refused. Contended host |
| One prefetch message at a time | 0.5 s | 28 | 71 | 59 | None refused. Contended host |
| All queued messages together, 5,000 disk reads/s | 0.5 s | 2.0 | 16.7 | 6.1 | 24 cores, beside other benchmarks |
| The same | 1 s | 1.13 | 3.40 | 1.85 | Quiet host. Worst second 11.9 |
| **1,250 disk reads/s**, 6,250 cached | 1 s | 0.75 | 2.19 | 1.85 | Quiet host. Worst second 4.3 against 3.0 |
| **25,000 cached reads/s** | None | 1.38 | 7.3 | not run | 31 s of steal. 28,000 retries/s decided |

The first guess was that prefetching makes reads free for the others. At 5,000/s even their median
rose by half; six replicas read from the disk that also holds the three logs.

The product combines the bold limits. That combination was not measured with eviction. At 1,250/s
the held gateway refused all its requests of the measured seconds, presumably behind those that it
had queued during the warm-up. It does not starve: a replay of 20,000 old retries at once, with
eviction and beside a second gateway, got all its decisions at about 1,300/s.

## Pacing by the confirmed cost

The leader first delayed each request by the cost of the previous confirmation, with up to 256 unconfirmed. After a confirmation without
a read, it sent all 256 at once, and never charged them. Starting a read takes 30 us, so all three order replicas computed for 8 ms.
Now each confirmation is charged afterwards, and the window holds reads for 2 ms of cost, or 4 requests.

All nodes on 8 cores, eviction every second, the others at 100,000/s, one run each. The old version's host had 9 s of steal, so this shows little:

| Version | Median and worst second's p99, ms | Standard traffic |
|---|---|---|
| Previous confirmation | 8.4, 25.1 | 6.7, 11.7 |
| **Confirmed cost** | 4.9, 11.9 | 5.0, 8.0 |

Three emulated 4-core servers with the old version had a p99 of 22.7 ms, against 7.7 and 8.7 ms. **That run was confounded:** with
`--timeout 2`, the generator resubmits the held gateway's requests through the others, which are then held too. Use the default timeout.

## What remains

Requests that are stamped before the first report arrives still delay the stream, once per episode.
That replay decided 4,186 retries in its first second, so about 2,900 were not paced.
