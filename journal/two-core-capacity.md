# The redesigned data path on 2-core VMs

The targets were twice the rate per partition of `4346c72` at a p99 of 200 ms, and 4,000,000 requests/s on 48 servers. Both are missed, and the first measurement found a regression.
[The manual](../docs/scaling.md) describes the machines.

## Method

48 servers ran as 16 independent partitions side by side, each with its own 4-core gateway machine, 200 sockets and 375,000 accounts, which is a sixteenth of 6,000,000.
Each run began with a new cluster and 15 to 25 s of warm-up, and had steps of 8 or 10 s. Every finished run passed its check.
A variant ran on four sets of servers, whose speeds differ, so only large effects show. One cluster of round 4 never started, because its funding ended late.

| Round | Build | Variant | Result, in thousands of requests/s |
|--:|---|---|---|
| 1 | `4346c72` | | Held 170, 170, 195, 195, 195, 250, 250, 250 |
| 1 | `40cf9960` | | All eight refused at the first step, 170 |
| 2 | `40cf9960` | Defaults | Three of four refused at 110 |
| 2 | | Not pinned; this also enabled the warm-up | One refused at 110, and two reached 200 |
| 2 | | Compression, pinned or not | Seven of eight refused in every second |
| 3 | `d15bdf38`, [refusals end](#refusals-that-never-ended) | Pinned, no handover, a remote source only after 100 ms | Ordinary seconds had a p99 under 200 ms up to 220, but a stall came every 6 s |
| 3 | | Not pinned: alone, with those changes, and with long timers too | All three were worse |
| 4 | `7cc8f282`, index writer at normal priority | Rounds of 64 KiB | Held 130, 160, 160, 190 |
| 4 | | That, without handovers | Under 130, 130, 190 |
| 4 | | 16 KiB, without handovers | Under 130, 190, 220, 220 |
| 4 | | 256 KiB and long timers, without handovers | 130, 160, 160, 190 |
| 5 | `d3ee9c41` | Defaults, on six of the release's sets | Under 130 twice, 130, 150, 170, 195 |

The release ran once on each set, 15 minutes before round 5, and not in repeated alternation.

## Roofline

An overloaded server of round 1 spent about 30% of its time in the tunnel's threads, 19% in the kernel on the nodes' polling threads, 26% in their Java code, 5 to 8% on index files, 4 to 5% on the audit record and 2% on
authentication. No Java method had over 1.5%. The hosts withheld another 15%. So even free stages would gain a third, and twice the rate needs a real network or fewer bytes.

At 195,000/s, a follower of the release sends 90 bytes per request, and its leader 140. At 130,000/s the current build sends 120 and 210: it omits two copies of the log, but no longer compresses.
The wrong guess was that compression would therefore help here. That round still had the next defect, so it deserves another trial.

## Refusals that never ended

After a refusal, a gateway allows its backlog only 50 ms. With 200 gateways it sends once per round trip, so a backlog waits up to 100 ms by design. One stall thus
caused 1 to 4% of refusals for the rest of the run. The short limit now applies only from 256 queued requests on, which is more than such a datagram holds.

## A starved index writer

The stall came with each index flush, once per million requests. On a saturated machine the writer got no time in the idle class, and too little at nice 10.

| Index writer | `index_write_stalls_total` of a run |
|---|---|
| Idle class | 7,000 to 20,000 |
| Nice 10, not pinned | 200 to 17,000 |
| Normal priority | 0 to 1,700; 0 in 9 of 15 |
| **Promoted while it starves** | 0 to 235 |

## Several partitions

| Build | Partitions | Requests/s | p50, p99, p99.9, maximum, worst second's p99, ms | Refused |
|---|--:|--:|---|--:|
| Round 4's, with defaults otherwise | 16 | 1,000,000 | 21, 62, 92, 191, 84 | 0 |
| | 16 | 2,000,000 | 29, 95, 131, 182, 120 | 0 |
| | 16 | 2,500,000 | 36, 175, 395, 664, 358 | 0 |
| | 16 | 3,000,000 | 48, 694, late | 56,634 of 30,000,000 |
| | 16 | 4,000,000 | 118, late | 9,685,390 of 240,000,000 |
| `d3ee9c41` | 3 | 400,000 | 28, 144, 205, 289, 223 | 0 |
| | 7 | 1,000,000 | 38, 2,316, late | 417,505 of 60,000,000 |

## Open

- Whoever leads a saturated partition is slow, so leaders hand over again and again: 11 to 23 views in a run of round 5, often 2 s apart. Without handovers round 4 had 1 to 5 views, but the same median rate.
- A chain that lags still draws 11,000 to 18,000 retransmitted batches and about 11,000 subscriptions in a run that ends in overload. They go to the machine that can least afford them.
- The serial collector paused sequencers for 140 to 630 ms.
