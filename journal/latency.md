# End-to-end latency: roofline, attempts and what remains

The required p99 of 3 ms in every second at 400,000 requests/s is not met. [Performance](../docs/reference/performance.md) has
the current figures. All machines were VMs on shared hosts, where one build's median varied by a
factor of two between runs.

## Measured costs

| Operation | Cost |
|---|---|
| Synchronous 8 KiB write | 110 to 160 us. Three members share the one virtual disk |
| Datagram, sent and received, with MACs | 8 us |
| Waking a blocked thread | 40 to 55 us |
| Load that misses the second-level cache | 170 to 380 ns; 17 ns when a C loop overlaps them |
| First touch of a page that the host has not backed | 20 us per 4 KiB; 10 ms per huge page |

## Roofline

A request waits for half a write in progress and then for two of the three writes: about 0.55 ms on
one disk. Eight wake-ups add 0.4 ms unless the threads spin. Two measured floors agree:

| | p50 (ms) | p99 (ms) |
|---|---|---|
| The replicated log alone, 8 cores | 0.77 | 1.4 to 2.3 |
| A relay with our topology and syncs but no stages, confirmation or MACs, 8 cores | 1.0 | 2.0 |
| The same relay, 32 cores, on a busy host | 1.1 | 2.9 |

So a p99 of 1 ms is out of reach on this disk, and 3 ms is not.

## 8 cores: CPU

The first complete build carried 186,000 requests/s. The guess had been that datagrams, wake-ups and
syncs would be the whole cost. Cache misses, page faults and the JIT compiler were larger; see
[JVM options](jvm-options.md), [risk tables](risk-tables.md), [request index](request-index.md),
[log storage](log-storage.md) and [datagram cost](datagram-cost.md). The baseline's profile at 400,000/s:

| Threads, three replicas together | Cores |
|---|--:|
| Order stage | 2.0, of which index lookups 0.8 |
| Index flushes and merges | 0.5 |
| Risk stage | 1.05 |
| Reply stage | 0.65 |
| Sequencers, with log writers | 1.2 |
| Load generator and checker | 0.85 |

With that little slack, runnable threads wait for a core at every hop. Even 80,000/s takes over 4
cores, because the number of rounds adapts to the disk and each round costs about 1 ms of CPU time.

| Tried | Result |
|---|---|
| Pinning each polling thread | The same profile and latency |
| A generator tick of 400 us instead of 100 | p50 18 and 26 ms against 14 and 16 |

## 32 cores: wake-ups and bursts

Spinning took the p50 from 2.3-2.8 ms to 1.2-1.6 ms. The tail then comes from bursts, in which 4% of
the requests arrive at 1,600,000/s, faster than the order stage's 0.7 to 0.9 us per request, and from
checkpoints.

A stage emitted a burst only after applying all of it. Batches of at most 12,000 bytes, with an
emission after 128 records, let the stages overlap. Two runs of 12 s each:

| Variant | p50 (ms) | p99 (ms) |
|---|---|---|
| Before | 1.44, 1.50 | 4.7, 5.8 |
| Pipelined | 4.64 (the host took 41 CPU seconds away), 1.41 | 142, 4.2 |
| Pipelined, one log writer | 1.31, 1.65 | 4.4, 5.3 |
| Pipelined, no huge pages in the index | 1.56, 1.34 | 5.0, 4.0 |
| **Pipelined, two more index tables** | 1.72, 1.13 | 6.0, 2.7 |

The gain is within the noise of these runs. On 8 cores pipelining lost: p50 23.8, 35.8 and 25.6 ms
against 16.4, 13.4 and 23.7. It is therefore on only where nodes have free cores.

The order stage alone, in ns per request, three alternating runs:

| Variant | Runs |
|---|---|
| Before | 872, 850, 898 |
| A flushed table is searched only after its locator matches | 921, 939, 822 |
| **That, and two more flushed tables in memory** (92 MB) | 750, 758, 728 |

The first change was expected to save 120 ns and saved nothing. It makes the second one free.

## After the baseline: each term in turn

| Change | Its own gain | Entry |
|---|---|---|
| One table for recent IDs, and a filter before the locators | Order stage from 1,150 to 350-470 ns per request | [Request index](request-index.md) |
| Direct-mapped accounts and recent orders | Risk stage from 775 to 475 ns | [Risk tables](risk-tables.md) |
| Log writes through `io_uring` | The log's p50 from 0.84-1.06 to 0.58-0.61 ms | [Log storage](log-storage.md) |
| Spinning on shared cores | p50 on 8 cores from 3.1-3.4 to 1.6-2.1 ms | [Idle strategy](idle-strategy.md) |
| Paced rounds | 0.3 cores, and nothing in the tail | [Round pacing](round-pacing.md) |
| Replies as runs of one byte per request | 0.2 cores | [Reply path](reply-path.md) |
| No uncommon traps | A failover on 8 cores from 106-200 to 72 ms | [JVM options](jvm-options.md) |
| Compression between machines | 1,472-byte datagrams from 150,000/s to about 400,000/s | [Compression](compression.md) |

For a while the p99 on 8 cores stayed at 30 to 50 ms whatever was tuned. The cause was a new bug in the
gateway library, which sent only 2 KB per coalescing delay. Six runs that compared JVM options in that
period measured mostly the bug. A trace would have found it at once.

## Where a request's time goes

A temporary patch recorded the times of every 64th request and of every batch in every replica. Each
stage counts with its second-fastest replica. One run per machine at 400,000/s, in microseconds:

| Step | 32 cores: p50 | p99 | p99.9 | 8 cores: p50 | p99 |
|---|--:|--:|--:|--:|--:|
| Due time to stamp: coalescing, and the previous log write | 470 | 1,536 | 4,463 | 1,112 | 7,420 |
| Stamp to order stage: the log write | 435 | 1,635 | 4,593 | 1,013 | 8,072 |
| Order stage | 62 | 137 | 197 | 360 | 2,459 |
| Hop | 20 | 92 | 211 | 112 | 3,116 |
| Risk stage | 50 | 104 | 132 | 257 | 1,434 |
| Hop | 18 | 84 | 137 | 110 | 2,847 |
| Reply stage | 19 | 58 | 127 | 116 | 610 |
| Answer | 50 | 146 | 251 | 329 | 3,485 |

**On 32 cores the disk is the latency.** Everything after the log takes 0.22 ms. The earlier verdict, that
bursts make the tail, no longer holds: the tail is log writes that stall for 3 to 7 ms. They recurred at
the same offsets in six runs, so they were our own background work:

| Cause | Change | Worst second's p99 (ms), one run each |
|---|---|--:|
| | None | 9.3 |
| Three replicas write an index run at once | Small direct writes with pauses | 8.5, 7.7 |
| A worker computes on the core that completes disk writes | Workers yield; [later](background-sync-interval.md#the-writer-starved) they avoid that core instead | 6.7 |
| Deletions after a checkpoint, on a file system that discards freed blocks | As a diagnosis only: no deletions | 4.5 |

Pauses of 20 ms between the deletions did not remove their spike. [Removing the stalls](disk-stalls.md)
continues from here.

**On 8 cores every step has a tail,** because 13 polling threads share the cores and a burst of 1,600
requests passes the stages one after the other. Halving the datagrams, pinning, scheduler classes and
smaller batches each left the p99 where it was. [A core for the background threads](core-pinning.md) halved it, but only
in a warm cluster.

## The worst second after the restart and fleet changes

Worst second's p99 in ms on 32 cores, per run of 60 s. Each row is another VM, apart from the two that alternated.

| Commit | Runs | Steal per run (s) |
|---|---|---|
| `7f2ed1c` | 2.6 to 9.5, with a median of 3.7 | |
| That code, alternating with the next row | 12.6, 27.0, and one run with refusals | 52, 24, 581 |
| `aa7d9d6` | 5.5, 5.4, 4.3 | 40, 7, 2 |
| `b09c7fc` | 4.1, 22.6, 5.5 | 0.4 to 1.4 |
| `ee9b044` | 7.5, 3.9, 22.4 | 0.2 to 0.3 |

The two seconds of 22 ms were not traced, and steal does not explain them. They may be a regression. The warm-up in `up`
now sends half as much, and risk snapshots are packed.

## What stands in the way

[A later trace](slow-seconds.md) found the causes of the single pauses.

| Target | Obstacle |
|---|---|
| p99 of 1 ms, p99.9 of 2 ms, and 0.33 times Aeron's p99 | A request waits for the write in progress and for its own. With three writers on the one disk that gives [a floor of about 1.2 ms](disk-stalls.md#roofline) |
| 3 ms in the worst second, 32 cores | Single pauses of 7 to 30 ms. They were not traced. The disk alone had a worst second of 0.5 ms, so it does not rule the target out |
| Aeron's rate on 32 cores, and 4,000,000/s | The order stage's one thread needs 0.43 us per request. Hashing the IDs on a second thread has not been tried |
| 3 ms in the first second after `up` | The client's JVM is cold. With a warm one, that second had a p99 of 2.9 ms |
| 1 ms for a lone request | Idle threads block, so it waits for about ten halted cores in turn |
| 3 ms on 8 cores, and twice Aeron's rate | CPU time. Nine replicas spend 0.2 to 0.5 us per request each, against a roofline of about 0.1, and a round has 90 datagrams at up to 29 us each. Aeron has three replicas and no request index |
| Three machines within 1.3 times the floor | The tunnels are nearly full at 400,000/s, so requests queue in them |
