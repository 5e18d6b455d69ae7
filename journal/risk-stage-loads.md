# The risk stage: misses in one loop, and one path for all orders

## Problem

Brokerage traffic cost the stage 3.5 times as much as standard traffic, and a cluster decided 600,000 to 900,000 of its requests per second. Nobody had profiled
that in a cluster. On 3 x 4 cores of a Xeon at 760,000/s, the risk thread was the limit: 89% of a core and 11% in the run queue, of which the rules took 57%, the
prefetching 26% and the links 16%. The generator's two senders were at 83%, and the checker runs after the load.

**The targets are missed:** 120 ns per standard request, 200 with C1, 70% of the standard rate for brokerage, and 1.25 times its p99.

## Result

`7f99263b` in turn with `35ad07ff`, which also has the [off-heap tables](off-heap-tables.md) and other changes, on a 32-core EPYC. The CPU wait on the host was 1.0, 4.6 and 4.5 s for the first,
and 0.8, 1.9 and 5.1 s for the second. The stage's figures are the last checkpoint's median of `benchmarks/run-storage order`. Every answer in the clusters was checked.

| | Before | After |
|---|---|---|
| Stage, standard, ns | 190, 199, 199 | 167, 181, 179 |
| Stage, standard, C1 only, ns | 280, 266, 279 | **295, 323, 314** |
| Stage, brokerage, ns | 670, 665, 675 | 409, 450, 432 |
| 3 x 8, brokerage: million decided per second, offered 2.4 for 4 s | 1.00, 0.84, 0.93 | 1.16, 1.30, 1.30 |
| 3 x 8, standard: the same, offered 3.6 for 3 s | 2.15, 2.22, 2.30 | **2.22, 1.87, 1.94** |
| 3 x 8, brokerage: p99 of the first 6 s at 400,000/s, ms | 7.1, 3.5, 3.3 | 4.3, 2.7, 3.7 |
| 3 x 8, standard: the same | 2.3, 3.6, 2.3 | 2.0, 2.8, 1.9 |

Brokerage has 52, 69 and 67% of the standard's rate in the same run, and 2.2, 1.0 and 1.9 times its p99. The loss of the standard rate is not in the order or the risk
stage, whose times did not rise, and was not traced.

On 3 x 4 cores of a busy Xeon, `95035335` ran both traffics three times in turn in one cluster, for 6 s after 2 s of warm-up. The median second's p99 was 4.2, 3.0 and 3.0 ms for standard
traffic, and 7.0, 5.3 and 4.5 for brokerage, so the miss is not only one of compilation. Stalls of 20 to 85 ms hit both, and made the whole runs' p99 4.1, 30 and 19 against 11, 14 and 4.6.

## What each change gained

Median ns of the second checkpoint of `benchmarks/run-storage order`, on a Xeon with all versions running at once, in three rounds that rotated the cores. The values are sorted, and the
lowest is from a round in which the host was less busy. The instructions are those of one batch of 200, counted by single-stepping, since the machine has no performance counters.

| Change | Standard, ns | Instructions | Brokerage, ns | Instructions |
|---|---|--:|---|--:|
| At the start | 316, 343, 345 | | 711, 1,059, 1,126 | |
| Off-heap tables | 284, 294, 312 | 1,179 | 588, 885, 890 | 2,839 |
| An off-heap decoder, a flat index directory, and loops that both hash and load | 323, 343, 345: **slower** | 1,014 | 711, 967, 1,039: **slower** | 2,696 |
| One change per row; decoded limits; cached rows of clients and group limits; no `PlainOrderPath` | 345, 363, 376 | 1,196 | 632, 870, 921 | 2,386 |
| `LoadQueue`: the loops collect addresses, and one short loop loads them | 308, 318, 321 | | 517, 706, 711 | |
| The cache of account rows, the instruments' index and the groups go through it too; a cheaper skew; one multiplication | 294, 304, 314 | | 537, 686, 711 | |

I guessed that instructions were the cost, and fused the passes. With 14% fewer instructions the stage was 15% slower: a load that misses blocks retirement, so a loop of 50 to 150
instructions has only a few misses in flight. The queue's loop has two loads per address, and all its misses now take a tenth of the stage.

The change that deleted `PlainOrderPath` cost standard traffic 6% with C2. Without it C1 is 12% slower than at the start, because it makes 31 calls per request. It duplicated rules, and any control switched it off.

| Tried, not kept | Result |
|---|---|
| Default inlining limits | Standard 308 against 284; brokerage 701 against 711 |
| Those and uncommon traps | 2,064 instructions against 2,386, and 5% of brokerage's time. [All replicas deoptimize together](jvm-options.md#deoptimization) |
| `-XX:C1MaxInlineSize=70` | 407 against 488 ns with C1, but it compiles for 2.3 times as long, which the failover of a one-core machine cannot afford |
| An invertible mix for the hash of duplicates | About 25 fewer instructions per request, by a count in the source. A client with 4,096 accounts could fill one bucket of the index with equal hashes |

## What stands in the way

In the cluster's profile of brokerage traffic, only the queue's loop has over 2% of the stage. The rules take two thirds and the planning a third, and the links add a third to both.
A second thread could take only the decoding and hashing, about a tenth, less the transfer of three cache lines per request, because rows must be loaded on the core that uses them.
So a further factor needs the accounts divided among threads, each with its own tables, and a rule for the firm's budget and the throttles, which all accounts share. A [split](split.md) does that with processes.

## The checker

Its model is one thread, and most of its time is cache misses. One loop per dependent miss, and an array of positions per account instead of a map, took a brokerage request from
818, 849 and 856 ns to 700, 721 and 772 on that Xeon. A standard request stayed at 298 to 393 against 308 to 387. A run of up to 67,000,000 requests is checked after its last answer, so the
checker limits only longer ones. Dividing the model by account would need a bound instead of the exact count of open orders.
