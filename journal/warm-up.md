# Warming up on a private pipeline

## Problem

A cold cluster refuses requests in its first second at 400,000/s. The [earlier warm-up](jvm-options.md#warm-up) put traffic on reserved accounts
into the real log, and `up` ran it only at the first start of a single-machine cluster.

## Design

Each node runs twelve production nodes and four gateways on one extra thread. They use real loopback sockets and files, because the compiler
optimizes for the classes that it sees. Small runs and frequent checkpoints reach flushes and merges, and the leader is paused to reach the view change.

The real node starts first and never waits. The warm-up runs only while that node receives little, so a restart under load skips it.
`bench` and `replay` send their first load to such a pipeline too.

## Results

At 400,000/s from the first second, one run each. The first series was before the data path was restructured, and the second after it.

| Machine | Warm-up | `up`, s | p99 of seconds 1, 2 and 3, ms |
|---|---|--:|---|
| 3 servers of 4 cores | None | 4 | 16,043 refused, 13.1, 9.6 |
| | 20 s | 26 | 48.8, 2.7, 6.3 |
| 32 cores | 250,000 requests | 22 | 21.6, 1.2, 1.4 |
| 3 servers of 4 cores, second series | 8 s, and `bench` itself | 17 | 9.8, 8.2, 5.4 |
| 32 cores | The same | 16 | 4.2, 1.6, 1.7 |
| 8 cores | Only `bench` | 3 | 41,427 refused, 81.9, 20.4 |
| | 8 s, and `bench` | 17 | 19.9, 11.5, 19.3 |

The first second stayed slow until `bench` ran its own generator and checker against the private pipeline; warming only the library was not enough.
In 8 s a node decided 100,000 private requests on 32 cores, but only 25,000 on a 4-core server, so the limit is now 14 s.

The price is that every JVM compiles all four roles, and briefly holds about 400 MB. `ZUncommitDelay` went from 90 s to 1 s to return that.
An idle reply node still keeps 172 MB instead of 105, although only 9 MB of its heap are live: one 32 MB page of ZGC, compiled code
and the C library's arenas remain. `MALLOC_ARENA_MAX=2` gave 155 MB; it is not set, because its effect on latency was not measured.
Excluding the other roles from C2 was not built: the private nodes' thread takes far more time than the compilers.

## The AOT cache, again

JDK 25's cache with method profiles was trained on a cluster and the private pipeline. Seconds from `up` to readmission, for two kills
of a 4-core server at 400,000/s, while [workers still starved](own-core.md#restarts):

| Cache | Sequencer | Order | Risk | Reply |
|---|---|---|---|---|
| **Class data archive** | 9.0, 8.7 | over 10 | 5.6, 5.2 | 3.7, 3.9 |
| AOT cache | over 10 | over 10 | 7.3, 9.8 | 5.2, 5.3 |

## What remains of the old warm-up

`BatchingWarmUp` and `ReplacementWarmUp` link the leader's code at every start. A node that restarts under load, or on one core,
has no private warm-up and still must fail over in time. The reserved accounts remain for old logs.
A migrated snapshot does not carry their balances over, so `audit` does not compare their decisions.

## Coverage

Flight Recorder showed what the first real load still found cold, on 8 cores:

| Finding | Change |
|---|---|
| An order replica's polling thread loaded 26 classes, at its first flush and merge | Private runs have 4,096 entries instead of 16,384, so a slow warm-up reaches them |
| Shared sockets and a closing session discarded compiled code, because they reached unloaded classes | The traffic has both, and every kind of request and query for an account |
| 120,000 requests are 2,600 rounds, too few for C2 to compile per-round code | The limit is 300,000, so the time limit normally ends it |
| One quiet sample started a warm-up during a recovery under load | A restarted node needs 1 s of quiet without an ejection |

None was timed alone. In 14 s a node decides 122,000 to 152,000 requests with two cores or more, 44,000 to 107,000 with one, and 4,000 to 10,000 when 12 nodes share 8.
On one core, the private nodes take 7.6 s of that, C2 3 s and C1 2 s. Lower thresholds for C1 changed nothing.

A dedicated node now [keeps the warm-up's heap](heap-commits.md).
