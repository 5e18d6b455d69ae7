# Where the time went at `078302f7`

The main job is 400,000 requests/s of standard traffic on `benchmarks/run-lan`, with a socket per gateway and five sender threads. Every answer was checked.
All machines were 32-core AMD EPYC VMs with Linux 6.18 and one disk. The new build carried a temporary trace, which stores about five timestamps per round and node.

## In turn with `202164c2`

20 s from the first second of a new cluster, in ms. The new build is the merged request path with all changes below. Nothing was refused. The CPU wait on the host is that of
all of a turn's runs together: 6.7, 2.4 and 2.8 s for the release, and 1.1, 0.4 and 0.2 s for the new build. So the release had a slightly busier host.

| Servers | Build | p50 | p99 | p99.9 | Maximum | Worst second's p99 |
|---|---|---|---|---|---|---|
| 3 x 4 | `202164c2` | 2.33, 2.02, 1.70 | 14.5, 11.5, 5.3 | 24.8, 19.9, 8.7 | 31, 30, 12 | 25.1, 20.7, 8.5 |
| | New | 1.45, 1.07, 1.28 | 3.0, 2.2, 2.7 | 4.2, 3.2, 4.0 | 7, 11, 12 | 4.3, 4.4, 4.0 |
| 3 x 8 | `202164c2` | 1.58, 1.46, 1.55 | 4.5, 3.2, 3.7 | 7.2, 6.8, 5.6 | 11, 12, 10 | 7.1, 5.2, 4.6 |
| | New | 1.04, 1.10, 0.97 | 1.9, 2.1, 1.8 | 2.8, 3.8, 3.8 | 5, 8, 11 | 2.7, 4.0, 3.7 |

The targets are a p99 of 1.5 ms with every second within 3 on 3 x 4, and 1 ms on 3 x 8. **Both are missed.**

## By phase

A script error lost the trace of those runs. This table is from single runs of the merged code 40 minutes earlier, after a warm-up. Its first column is from the old stages and pacing,
with the two approximate cells from neighbouring runs.
Each step counts with its second-fastest replica, because an answer needs two. Microseconds; the CPU wait on the host was 5.8, 1.6 and 0.1 s.

| Phase | Before, 3 x 8: mean | 3 x 8: mean | p99 | 3 x 4: mean | Its slowest 1%: mean | Limit | How the limit was counted |
|---|--:|--:|--:|--:|--:|--:|---|
| Due time to stamp | About 500 | 327 | 710 | 300 | 594 | 150 | Half a tick, a hop, and a quarter of a write |
| To the start of the second write | 126 | 55 | 140 | 53 | 106 | 30 | A hop |
| The write | 407 | 317 | 615 | 316 | 539 | 200 | [Three bare writers](round-pacing.md#two-writes-in-flight); their p99 is 340 |
| To the commit | 95 | 75 | 193 | 70 | 92 | 30 | A hop |
| Order | 312 | 102 | 374 | 177 | 518 | 50 | A hop, and 110 requests at 0.2 us |
| Risk | 126 | 83 | 258 | 139 | 561 | 45 | A hop, and 110 requests at 0.12 us |
| Reply | 91 | 92 | 279 | 123 | 287 | 35 | A hop |
| To the caller | About 120 | 136 | 304 | 127 | 177 | 100 | Half of 20 sends of 7 us, and a hop |
| **Whole request: p50, p99** | **1,570, 5,342** | **1,141, 2,007** | | **1,242, 2,575** | | **640, 1,000** | The p99 has the disk's, and whole waits for halves |

So 3 x 8 is at about twice the limit in both figures. Of the mean, 27% is the disk, 28% waiting for a datagram or a round to fill, and the rest hops and computing.
The three machines were not compared with each other. The slowest requests on 3 x 4 arrive in bursts, and queue at the core of the order and risk replicas.

| Share of a core, per server | Audit writer | Index writer and merger | C2 | Planner |
|---|--:|--:|--:|--:|
| 400,000/s | 10% | 8% | 9% | 1% |
| 2,000,000/s | 39% | 55% | 12% | 88% |

Polling threads spin, so their shares come from profiles. At 400,000/s on the old code, a follower spent 27% of its time in the kernel apart from polling, and a reply
replica 39%. At saturation the leader sends for 17%, receives for 5%, hashes and copies for 18%, and still polls idly for a fifth. So it is not the limit.
At 400,000/s the disk takes 22,000 operations and 145 MB per second, half of the bytes for the logs. At 2,000,000/s it takes 600 MB/s.

## What each change gained by itself

| Change | Gain | Entry |
|---|---|---|
| No pacing while the stages have cores | p50 from 1.57 to 1.33 ms | [Round pacing](round-pacing.md#two-writes-in-flight) |
| The leader sends before it writes | 33 us before the second write | The same |
| Two writes in flight | About 0.08 ms; not confirmed on noisy hosts | The same |
| The new stages | Order from 210-250 to 100 us; risk from 110 to 83. Two hosts | |
| A background core on 3 x 4 | Worst second from 8.0 and 6.9 to 4.3 and 4.4 ms; costs a quarter of the highest rate | [Own core](own-core.md#exclusive-cores) |
| No spinning on a contended host | p99 from 5.5 to 4.2 ms; costs 0.24 ms at p50 | [Own core](own-core.md#contended-hosts) |
| The sequencer works on runs; a ring's growth starts no collection | Not timed alone | |
| Rings for 6 s | A rejoin at such rates was not timed. Their growth costs page faults in the first seconds | |

## Higher loads

One short run each, on quiet hosts.

| Load | Result | What limits it |
|---|---|---|
| 3 x 8, 2,000,000/s, twice | 1 and 2% refused, p50 7.4 and 4.5 ms. The best seconds had a p99 of 9 ms | That is 90% of the capacity, and each burst adds 8,000 requests in 1 ms. Log writes stalled for 4 to 8 ms |
| 3 x 8, offered 3,200,000 and 3,500,000/s | 2,200,000/s decided | The risk stage's cache misses, then the order stage. The disk took 710 MB/s |
| 3 x 4, offered 1,800,000/s | 1,270,000/s, or 1,750,000/s without the pair | Four cores |
| 3 x 8, 200 gateways at 400,000/s | p50 3.6, p99 7.0 ms | Probably the reply stage's 200 sends per round, and one request datagram per round trip. Two or four made it worse |

The second run at 2,000,000/s had collections of 33 ms while the rings grew, which were then removed.

## What stands in the way

- **1 ms:** the limit itself is 1 ms on this disk. The stages could run during the write, which would save up to 0.28 ms, but must then be able to undo a batch.
- **Every second within 3 ms:** on 3 x 8, nine in ten recorded delays are log writes over 1 ms, on the disk that all servers share. On 3 x 4 most are waits within the pair.
- **4,000,000/s:** the risk and order stages need about 0.4 us per request in the cluster. Each sender thread also evaluates the gateway of every request, which takes a fifth of its time.

Not measured: Aeron Cluster in turn, runs of 60 s or 5 minutes, other traffic profiles, delayed links and separate machines.

## The final code in turn with `5851d0f4`

Three rounds on an AMD EPYC machine, every answer checked. The first columns are 20 s at 400,000 requests/s on 3 x 4, from the first second, with a socket per
gateway, in ms. The new build then ran 8 s on 3 x 8 at an offered 2,600,000/s, and the stages alone, so its CPU wait covers all three.

| Build | p50 | p99 | Worst second's p99 | CPU wait on the host, s | Decided per second on 3 x 8 | Order, risk and reply alone, median ns |
|---|--:|--:|--:|--:|--:|---|
| `5851d0f4` | 1.86 | 4.07 | 7.6 | 0.3 | | |
| New | 1.30 | 2.63 | 3.2 | 147 | 1,320,000 | 285, 181, 43 |
| `5851d0f4` | 2.23 | 7.49 | 17.9 | 4.1 | | |
| New | 1.69 | 3.60 | 4.9 | 22 | 2,010,000 | 253, 168, 39 |
| `5851d0f4` | 1.57 | 2.72 | 5.7 | 0.1 | | |
| New | 1.14 | 2.34 | 4.5 | 0.2 | 2,490,000 | 253, 171, 39 |

The stages' figures are of the first day, with all three on one thread. The highest rate follows the host's contention.
