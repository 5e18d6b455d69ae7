# The redesigned data path on 2-core VMs

The targets were twice the rate per partition of `4346c72` at a p99 of 200 ms, and 4,000,000 requests/s on 48 servers. Both are missed, and the first measurement found a regression.
[The last section](#machines-commands-and-results) describes the machines.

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
| 3 | | Not pinned, without those changes | Worse |
| 4 | `7cc8f282`, index writer at normal priority | Rounds of 64 KiB | Held 130, 160, 160, 190 |
| 4 | | That, without handovers | Under 130, 130, 190 |
| 4 | | 16 KiB, without handovers | Under 130, 190, 220, 220 |
| 4 | | 256 KiB and long timers, without handovers | 130, 160, 160, 190 |
| 5 | `d3ee9c41` | Defaults, on six of the release's sets | Under 130 twice, 130, 150, 170, 195 |

Later rounds used 36 other servers and 3-core gateway machines. A receiver now waited longer for its local source, and from round 7 on handovers were limited.
In rounds 7 and 8, half of the sets ran the release, and then the other half. Each row lists the same nine sets, unless it has fewer.

| Round | Build | Variant | Highest step; 0 is none from 130 on | Median |
|--:|---|---|---|--:|
| 6 | `5b83c18d` | No handovers | 195, 150, 220 | 195 |
| 6 | | Also no idle class | 195, 195, 0 | 195 |
| 6 | | Also rounds of 128 KiB, and copies deferred by 16 ms | 170, 195, 0 | 170 |
| 6 | | Also compression | 130, 0, 0 | 0 |
| 7, 8 | `4346c72` | | 250, 195, 250, 220, 220, 170, 195, 195, 250 | 220 |
| 7, 8 | `cbb55286` | **Defaults** | 0, 195, 170, 195, 195, 0, 150, 195, 0 | 170 |
| 9 | `67d68adf` | Not pinned, index writer at normal priority. The last step was 220 | 220, 195, 170, 220, 220, 170, 220, 170, 130 | 195 |

The third, sixth and ninth set of round 9 had rounds of 64 KiB instead of 16. On the three other sets, the release held 195, 250 and 250, and round 9 held 195 on each.

Eight clusters of round 3 and three of round 7 do not count: the measuring script had kept the previous round's compression. That made unpinned nodes look worse than
pinned ones. Round 9 shows the opposite on these VMs, while [emulated 2-core servers](core-pinning.md) gain from pinning. Its variant has not been adopted.

## Roofline

An overloaded server of round 1 spent about 30% of its time in the tunnel's threads, 19% in the kernel on the nodes' polling threads, 26% in their Java code, 5 to 8% on index files, 4 to 5% on the audit record and 2% on
authentication. No Java method had over 1.5%. The hosts withheld another 15%. So even free stages would gain a third, and twice the rate needs a real network or fewer bytes.

At 195,000/s, a follower of the release sends 90 bytes per request, and its leader 140. At 130,000/s the current build sends 120 and 210: it omits two copies of the log, but no longer compresses.
The wrong guess was that compression would therefore help here. It was worse in rounds 2 and 6.

At 130,000/s in round 8, in percent of a core, as the mean of 18 servers each:

| Threads | `4346c72` | `cbb55286` |
|---|--:|--:|
| Polling | 71 | 66 |
| Tunnel and kernel workers | 53 | 62 |
| Audit writer | 0 | 9 |
| C2 | 5 | 11 |
| All | 140 | 164 |

## Refusals that never ended

After a refusal, a gateway allows its backlog only 50 ms. With 200 gateways it sends once per round trip, so a backlog waits up to 100 ms by design. One stall thus
caused 1 to 4% of refusals for the rest of the run. The short limit now applies only from 256 queued requests on, which is more than such a datagram holds.

## A starved index writer

The stall came with each index flush, once per million requests. On a saturated machine the writer got no time in the idle class, and too little at nice 10.

| Index writer | `index_write_stalls_total` of a run |
|---|---|
| Idle class | 7,000 to 20,000 |
| Nice 10, not pinned | 2,500 to 17,000 |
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

## Linear growth on equal cores

`benchmarks/run-scaling` on an 8-core VM; each cell lists the p99 of each step in ms. [The last table](#linear-growth) has the runs with its defaults.

| Variant | Thousands of requests/s per partition | One partition | Two |
|---|---|---|---|
| One socket, steps of 5 s | 10 to 40 | 9, 15, 9, 15, 8, 12, 8, 14, 10, 9 | 7, 16, 8, 14, 10, 25, 14, 23, 15, 29 |
| One socket | 15 to 52 | 11, 10, 12, 15, 21, 23, 25, 20 | 12, 13, 15, 19, 29, 21, 28, 25 |
| One socket, C2 | 15 to 52 | 5, 4, 4, 5, 4, 6, 4, 3 | 6, 6, 4, 6, 10, 8, 8, 7 |
| 20 sockets, C2 | 40 to 155 | 7, 10, 11, 20, 12, 21, 30, 174 | 13, 18, 16, 16, 18, 20, 17, 130 |

Every other step of 5 s is slower, which matches the checkpoint interval, so a step now lasts 10 s. With C2 both sizes saturate between 130,000 and 155,000/s per partition: the capacity doubles, but the p99 at low rates rises.
The cause was not traced; two partitions leave the generators only two cores. A single Zipf distribution would cap eight partitions at 0.61 of linear, so each partition adds one.

## Open

- Whoever leads a saturated partition is slow, so round 5 had 11 to 23 views in a run. Handovers are limited since.
- In round 6, a run that ended in overload still had 6,000 to 15,000 retransmitted batches. Subscriptions fell from about 11,000 to at most 3,300.
- The serial collector paused sequencers for 140 to 630 ms.

## Machines, commands and results

Each row with [several partitions](#several-partitions) is one run, with 200 gateways, 375,000 accounts per partition, and every answer checked. The gateways ran on 4, 5 or 16 machines
with 4 cores, each with two sockets and its own Zipf distribution:

```sh
orderpipe bench DIR --share K/N --start-at TIME --report FILE --rate LIST --seconds LIST --warmup 20 --threads 2
```

The VMs are AMD EPYC with 8 GiB. Their speeds differ by up to a factor of two, and their hosts withhold 10 to 15% of a busy VM's time. The network has an MTU of 9,000, and is
tunnelled through the VMs' own cores, which takes about 30% of a loaded server. So real machines should hold more.
These rows predate the last fixes for saturated servers. In those with 48 servers, the index writer always had normal priority.

**On these VMs one partition holds less than the previous release, `4346c72`.** These are the highest steps of 10 s with a p99 of at most 200 ms and no refusal,
in turn on the same nine sets of three servers, with a socket for each of 200 gateways:

| Build | Thousands of requests/s | Median |
|---|---|--:|
| Current | Under 130, 195, 170, 195, 195, under 130, 150, 195, under 130 | 170 |
| `4346c72` | 250, 195, 250, 220, 220, 170, 195, 195, 250 | 220 |

The steps ran from 130 to 250.

### Linear growth

With its defaults, `benchmarks/run-scaling` has 20 gateway sockets, and one Zipf distribution per partition.

| Partitions | Highest rate in each of three runs, requests/s | Share of linear growth | p99 at 8,000/s per partition, ms | At 26,000/s |
|--:|---|---|---|---|
| 1 | 18,000; 10,000; 12,000 | | 8.6, 10.8, 6.8 | 15, 16, 15 |
| 2 | 20,000; none; 16,000 | 0.56, none, 0.67 | 9.6, 10.4, 9.9 | 21, 22, 31 |
