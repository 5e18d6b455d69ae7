# The cost of a request in the stages

## Records between the stages

Orders now carry a 12-byte key, a symbol and a side, and cancels the key. 32-bit accounts, 6 bits
per character and numbers without leading zeros almost pay for that: the order stage emits 24.1
bytes per request of the standard traffic, against 22.2 in `4346c72`. The records did not shrink.

## Time per request

`benchmarks/run-storage order DIR 10000000 12000000`: the median ns per request over the last
4,000,000. Three runs on a 32-core virtual machine, the versions side by side on their own cores.

| Version | Order | Risk | Reply |
|---|---|---|---|
| `4346c72` | 291, 308, 309 | 143, 146, 163 | 57, 58, 60 |
| Orders by key, in the tables with stable rows | 287, 295, 307 | 215, 239, 245 | 59, 62, 64 |
| Accounts through an array, settings in fields | 287, 299, 305 | 179, 209, 213 | 60, 63, 64 |

The order stage was expected to gain from a cancel's second lookup going away. It did not: it now
also parses the optional fields and packs its output.

## A second thread for the order stage

With two cores per node, a worker validates and hashes up to four batches of a backlog
(`BatchPlanner`). The polling thread never waits for it, and without a backlog it is idle. Index
lookups stay on the polling thread, because they race with inserts.

One short run each, all nodes and the generator on 32 virtual cores, without the private warm-up:

| Offered | Generator threads, data | Second thread | Decided per second |
|---|---|---|--:|
| 2,500,000/s | 7, tmpfs | No | 1,274,000 |
| 2,500,000/s | 7, tmpfs | Yes | 1,349,000 |
| 2,000,000/s, profiled | 5, disk | Yes | 1,636,000 |

In the first two about 32 threads were busy, and the difference is too small for single runs. In
the profile of the third, planning was 6% of the order stage's polling thread, which waited for work
in 14% of its samples. The risk stage waited in under 6%, so it is the limit now. Prefetching took
29% of it, and finding a cancel's order 13%.

## The benchmark was wrong

It funded no account, so the risk stage rejected nearly every order, and the risk figures above are too low. It now funds them, opens
sessions, writes snapshots and uses a node's JVM options. Order and risk then took 316 and 332 ns. In a cluster on 8 cores they took 565 and 547.

One binary's time varies by a factor of two within a minute on these virtual machines, in all three stages alike, presumably with the load on
the core's other hardware thread. So the variants below ran at the same time, with their polling threads pinned to one virtual CPU.

## Roofline

These machines expose no hardware counters, so the counts are from the source. A profile puts an overlapped miss, with its page walk, at
20 to 55 ns, and one SipHash at 35 ns.

| Per request of the standard traffic | Cache misses | Pages | Hashes | At 25 ns per page | Measured |
|---|--:|--:|---|--:|--:|
| Order, first 64,000,000 IDs | 2: bucket, filter | 2 | 1.45 SipHash, 1.5 short | 110 | 300 to 550 |
| Each locator above the filter | 3 or 4 | 2 | | 50 | 110 |
| An undated request's previous day, without such locators | 2 | 2 | | 50 | 120 to 150 |
| Risk | 5.4 | 3.5 | 8 products | 100 | 290 to 450 |
| Reply | 0 | 0 | 1 short | 10 | 70 to 120 |

The stages remain three times above it. The rest is instructions, in a flat profile: in the disassembly each reference costs five, for ZGC's
barrier and a null check that is explicit without uncommon traps. Updating one value of a row took 85.

## Changes

Median ns per request, before and after. Each pair is one simultaneous run; pairs in which a thread was evidently not yet pinned are in brackets.

| Change | Stage | Pairs |
|---|---|---|
| A cursor per row, a running state hash, one array per index bucket, no second probe without a collision | Risk | 522, 427; 601, 488; (353, 471) |
| Prefetch loops over precomputed locations | Risk | 304, 291; 499, 494; 524, 504; 509, 440; 401, 378; (335, 386) |
| A row inserted in one step | Risk | 481, 450; 407, 389; (289, 330) |
| Output encoded in the plan, which the second thread can build | Order | 293, 293; 545, 517; 555, 537; 501, 481; 432, 414; (440, 350). The part after the lookups fell by 37% |
| The active page in a field | Reply | 79, 73; 143, 118; 117, 97 |

| Not kept | Result |
|---|---|
| The risk tables in huge pages, with the Serial collector | 504, 491; (419, 509). The host may not use huge pages itself |
| The ring of recent entries in huge pages | A flush gathered 32% faster, which is 6% of the writer. But single batches took 10 ms while the ring's pages were first touched |
| SipHash in local variables | 3,798 and 3,659 samples |
| Default inlining limits | 0 to 5% less |
| Uncommon traps | 4 to 17% less, but [all replicas deoptimize together](jvm-options.md#deoptimization) |
| No loop unrolling or range check elimination | 2 to 10% more |

Other traffic, one run each, before and after all changes:

| Traffic | Order | Risk |
|---|---|---|
| Standard, two runs | 573, 540; 445, 447 | 624, 450; 540, 389 |
| `all-types`: fills, clients, symbols on cancels | 578, 581 | 701, 478 |
| `long-ids` | 670, 660 | 665, 501 |
| `cancels`, mostly of closed orders | (323, 401) | (195, 188) |
| `hot-account` | 535, 532 | 583, 440 |
| At the limit of open orders | 491, 483 | 463, 327 |
| The second day | 458, 424 | 383, 287 |

## Before C2

| Compiler | Order | Risk | Reply |
|---|--:|--:|--:|
| C1 without profiling | 967 | 632 | 131 |
| C1 with profiling, before and after the first changes | 7,536; 6,676 | 3,112; 2,283 | 1,116; 1,131 |

An access to a `MemorySegment` then takes 90 ns, and a new ID makes about 30. Keeping C1 from inlining those accessors, so that C2 compiles
them first, did not shorten a cold run of 1,200,000 requests beyond the noise: 3.9 to 4.5 s against 4.1 to 5.1 s, six runs each.

## The highest rate

All nodes and six generator threads on 32 virtual cores, 3 or 4 s per rate, one run each with 2 to 7 s of steal. Millions decided per second:

| Offered | Before | After |
|--:|---|---|
| 1.5 | 1.32 to 1.36 | All |
| 2.0 | 1.52 to 1.66 | 1.75 to 1.99 |
| 2.5 | 1.64 to 1.84 | 1.57 to 1.96 |
| 3.0 | 1.62 to 1.94 | 1.71 to 1.96 |

In a profile at 1,700,000/s, the order stage's polling thread never waited. Of its 590 ns per request, receiving took 70, sending 70, the
index 150, applying 155, and plans that were late or passed to the second thread 80. The risk stage was 83% busy, a sequencer 58% and the
reply stage 44%. For 2,500,000/s both stages would have to move their datagrams to another thread, for which that machine has no cores left.

## A large index

With 200,000,000 IDs and a cold cache, a false positive makes a batch wait for the disk every 2,500 requests. The replica then hashed and probed up to
64 later batches to start their reads, discarded the results, and only then noticed that its own read had ended. So each burst cost twice
as much, and an overloaded replica stayed overloaded. Profiles of such a replica on the second day, one each:

| Version | Time of the whole stage, in units of its part after the lookups |
|---|--:|
| Before | 9.9 |
| Prefetching stops when the awaited reads have ended | 7.0 |
| **And the plan and the locators' negative results are kept** | 6.4 |

What is kept is that certain runs lack a key, which no later insert, flush or merge can change.

## The stages alone at `5c76bcc3`

    benchmarks/run-storage order DIR 10000000 24000000 --order-only --requests-per-day 4000000

This times the order stage on one thread, with its digests and snapshots, on [standard traffic](../docs/reference/load.md#traffic). These
are the medians of three runs on an AMD EPYC virtual machine, whose host was contended for the highest figure of each row.

| Case | ns per request |
|---|---|
| The fifth day | 218, 363, 216 |
| With only the C1 compiler, as on one core | 437, 732, 435 |
| `all-types` | 286, 463, 303 |

In single runs on a Xeon, undated requests took as long as dated ones, and a quarter longer beside two kept dates. The
time rose by a fifth to a half with up to 200,000,000 IDs in a table, and halved with `--plan-ahead`, which is how a node with a spare
core works. Background threads took another 280 ns per new ID. Starting a snapshot takes the polling thread about 0.13 ms.

    benchmarks/run-storage risk DIR --accounts 10000000 --open-orders 10000000

Without `--order-only`, the first command gave 168 to 181 ns for the risk stage and 39 to 43 for the reply stage, in three runs on that EPYC machine.
This one adds the reply datagrams, which take about 35 ns more. On a contended Xeon, 10,000,000 accounts and open orders took the risk stage 1.7
times as long as the defaults, and `--brokerage` 3.5 times.

`benchmarks/run-storage index` measures the index alone, and `benchmarks/run-soak` a long run. `benchmarks/run-late-day`
compares the standard traffic with old cancels, old retries, and a late day of 200,000,000 IDs and 10,000,000 open orders.
