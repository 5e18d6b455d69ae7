# Where the time goes in 0.4.0

All runs are of `d9bc2186`, on one 32-core EPYC VM within 40 minutes, and all of orderpipe's answers were checked. [The page on performance](../docs/reference/performance.md) has the method and
the whole runs. [The previous tables](performance-fe40129b.md) have a trace of each step, and the limits' derivation. Latencies are in ms.

## In turn with `202164c2`

400,000/s from the first second. The old build ran for 20 s, with a socket per gateway and five senders, and the new one for 60 s. The host's contention changed within minutes, so **only the third turn compares.**

| Turn | Build | 3 x 4: p50, p99, worst second | Seconds above 3 ms | CPU wait, s | 3 x 8: the same | | |
|--:|---|---|--:|--:|---|--:|--:|
| 1 | Old | 2.83, 21.8, 38 | 20 of 20 | 2.9 | 1.40, 3.1, 11.7 | 6 | 83 |
| | New | 1.34, 3.9, 6.0 | 38 of 60 | 42 | 1.09, 3.3, 6.5 | 19 | 24 |
| 2 | Old | 2.43, 9.5, 15 | 20 | 12 | 1.45, 3.5, 9.4 | 6 | 1.2 |
| | New | 1.73, 11.5, 22 | 39 | 139 | 1.61, 10.9, 29 | 38 | 106 |
| 3 | Old | 1.72, 5.4, 9.2 | 14 | 0.1 | 1.32, 3.3, 5.2 | 5 | 0.6 |
| | New | 1.01, 2.2, 4.0 | 2 | 0.2 | 0.81, 1.55, 4.3 | 3 | 1.5 |

In the third turn, the first second had a p99 of 2.9 and 2.1. One run at 1,600,000/s on 3 x 8, whose leader was killed in second 6, refused nothing, and its longest delay was 30 ms.

## By phase

`benchmarks/hops` for 7 s at 400,000/s, in the contended first turn. Cells are mean microseconds since the stamp, of the fastest, second and last replica.

| Step | 3 x 4 | 3 x 8 | Limit |
|---|---|---|--:|
| Order receives | 285, 299, 389 | 215, 222, 378 | 60 |
| Order sends | 471, 511, 585 | 350, 352, 511 | 90 |
| Risk sends | 606, 632, 707 | 454, 455, 614 | 140 |
| Reply has applied | 675, 713, 1,683 | 538, 548, 680 | 175 |
| Reply has sent, after the commit | 991, 1,037, 2,482 | 955, 968, 1,079 | 290 |
| **Whole request: p50, p99** | **1,340, 3,900** | **1,260, 3,650** | **540, 900** |

The largest step is the last, of 320 to 420 us: the wait for the commit, and the sends to 20 gateways. The last order replica is probably the leader's, which starts after a follower's acknowledgement.
On 3 x 4 the last reply replica shares its core with the disk's interrupts, and waited for it 44% of the time. Order and risk used 45 and 40% of their one core. Spinning hides the other threads' shares.

On a quiet host, an earlier trace of 3 x 8 had the disk 70 to 80% busy: flushes 35%, log writes 30%, the audit record 3%, and the index up to 10%.

## The stages alone

`benchmarks/run-storage order`, one run each, seven at once on four cores each. Cells are the median ns per request in the last 4,000,000.

| Case | Order | Risk | Reply | Longest start of a snapshot, us |
|---|--:|--:|--:|--:|
| **Target; with C1** | 200; 400 | 120; 200 | 60 | 200 |
| First day, with its compilation; fifth day | 230; 222 | 176; 157 | 43; 39 | 150 |
| Undated | 273 | 174 | 51 | 148 |
| C1 only | 401 | 302 | 70 | 138 |
| 10,000,000 accounts | 241 | 191 | 39 | 186 |
| 16,000,000 `resting-orders` | 218 | 179 | 35 | 228 |
| 168,000,000 IDs, where the time limit ended it | 343 | | | 984 |
| `brokerage` | 294 | 445 | 60 | 847 |

## What stands in the way

| Missed target | Now | Measurement |
|---|---|---|
| 3 ms in every second | 2 and 3 of 60 seconds miss it on a quiet host | Four of those five had log writes of 2 to 8 ms on two sequencers, which share the disk. [Spreading the discards](slow-seconds.md#the-first-seconds-and-the-checkpoints-in-040) was not timed alone. On a contended host, threads lose their cores for 5 to 20 ms |
| 3 x 4: p50 0.8, p99 1.5 | 1.01, 2.2 | A burst of 1,600 requests passes order and risk on one core, which is already 85% busy. Seven variants of the scheduling [gained nothing](slow-seconds.md#the-first-seconds-and-the-checkpoints-in-040) |
| 3 x 8: p99 1 ms | 1.55 | That is within twice the limit of 0.9 on this disk |
| 2,000,000/s within 3 ms | 7.2, at an MTU of 9,000 | A burst has 8,000 requests in 1 ms, and the [capacity](highest-rate.md#what-stands-in-the-way) of 2,300,000/s needs over 10 ms for its backlog |
| That for 5 minutes | Not run. 800,000/s had a p99 of 7.4 | It would write 190 GB to one disk. At 800,000/s, writes stalled for up to 56 ms. The worst second, of 111 ms, had no recorded cause |
| 4,000,000/s | 2,350,000 | The order stage's thread needs 290 ns per request without its system calls and OpenSSL, of 250 |
| 2,500,000/s on 3 x 4 | 1,640,000 | No core is free for the planner or a send worker; see [the profile](highest-rate.md#what-stands-in-the-way) |
| Twice Aeron's rate, and its p99 at twice its rate | 2.8 times its rate at an MTU of 1,500, and 1.1 times at 9,000 | The same threads. Our p99 at 800,000/s is below its p99 at 400,000/s, but 4.8 at 1,600,000/s exceeds its 3.8 at 800,000/s |
| Bursts | 21 and 13 | 20,000 requests arrive in 5 ms. Answering within 3 ms needs about 2,900,000/s |
| Silence | 6.9 and 5.8 | The second starts with 4,000 requests in 1 ms, which are 1% of it, and take 2 to 3 ms at the highest rate. The rest was not traced |
| Reconnect storms on 3 x 4 | 6.7 | Rebuilding the gateways and opening their sessions [takes at least 3.8 ms](slow-seconds.md#the-first-seconds-and-the-checkpoints-in-040) |
| `brokerage` on 3 x 4 | 8.1 | Its 740 ns in order and risk, against 400, go to the core that is 85% busy |
| A late day | One second of 3.05 | Not traced; the other seven had 1.2 to 2.7. The files were in the page cache |
| 200 gateways | p99 5.3 | The leader has [no idle time](highest-rate.md#200-gateways), so a gateway sends one datagram per round trip |
| 1 ms between servers | p50 3.05, p99 4.5 | **Not traced.** An earlier build had 2.1 and 2.9 with another emulation of the delay, so this may be a regression |
| Order in 200 ns | 222 to 273; 343 with a large index | The profile is flat: decoding 14%, SipHash 12%, and no other method above 9%. That is 2.2 times the [prototype](order-stage-batches.md#where-the-time-goes), which validates and stores nothing |
| Risk in 120 ns, and 200 with C1 | 157 to 191, and 302 | Also [flat](risk-stage-loads.md#what-stands-in-the-way). C1 makes 31 calls per request |
| A snapshot's start within 0.2 ms | Up to 1 ms with a large index | Not traced. It is elapsed time, with the stage's workers on the same cores |
