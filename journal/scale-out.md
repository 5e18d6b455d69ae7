# Scaling out: datagrams, skew and the slowest leader

[Scaling](../docs/operating/scaling.md) has the current figures; these predate the [current data path](two-core-capacity.md). All machines were VMs on shared hosts, with a tunnelled
network that runs on the VM's own cores and an MTU of 9,000. Each figure is one run unless it lists more.

## Roofline

A profile of a 2-core server at 25,000 requests/s from 200 gateways had 23% of the machine in the tunnel, 19% in
the nodes' system calls and 19% in Java. A machine was saturated at about 45,000 datagrams sent and received per
second, whatever the request rate.

A session that sends every T seconds costs its leader 1/T datagrams per second, and each reply replica as many.
So a partition's cost depends on the number of gateways, and not on the number of partitions. 200 gateways need
a T of about 20 ms on these machines. A gateway's cost depends on the number of partitions in the same way.

## Fewer datagrams

One partition on three 2-core machines, 200 gateways. A p99 is late if over 1% of the requests were refused.

| Change | Datagrams/s into the leader's machine at 50,000/s | p99 at 50,000/s | p99 at 100,000/s |
|---|--:|---|---|
| Start: up to 8 datagrams per round trip, T at most 5 ms | 30,500 | 641 ms | Late |
| 2 per round trip, T at most 25 ms, with fewer probes and [paced rounds](round-pacing.md) | 24,600 | Late | Late |
| 1 per round trip | 16,400 | Late; 47% refused | Late |
| **All queued batches leave together** | 19,500 | 40 ms | 69 ms |

The two middle rows were worse because of a bug, which only long delays exposed: the gateway closed a batch
after 5 ms but sent one batch per T. The collector changed between rows 2 and 4 too.

With 16 partitions, one leader that was briefly slow never recovered. Its socket overflowed, the gateways
retransmitted, and the cap on T kept 8,000 datagrams per second coming. Raising the cap lets the rate fall
as the round trip grows.

| 16 partitions | p99 at 1,200,000/s | p99 at 1,600,000/s | Refused at 2,000,000/s | Decided at 4,000,000/s offered |
|---|---|---|---|---|
| T at most 25 ms | 645 ms | Late | 2.3% | 2,880,000/s |
| **T at most 100 ms**, in a build that also compresses bursts | 114 and 100 ms | 154 and 140 ms | 0.3 and 0.6% | 3,080,000 and 3,040,000/s |
| That, with stage replicas at nice 5 and compilers at normal priority | 97 ms | 145 ms | 0.03% | 3,170,000/s |

The lower priority was meant to make the leader's own chain lag instead of the leader, since the other two chains
suffice. It was not adopted: one run gained no step of the table, and a lagging chain is no reserve for a failure.

A relay tier was not built. With 20 gateways instead of 200, one partition's p50 halves, but it still holds only
150,000/s under 200 ms. So at the limit the cost is per request, and a relay would not raise it.

## One partition at its limit

The leader's machine saturates first. At 150,000 requests/s it spent 38% of its time in the kernel and the tunnel, 26% in
Java, 14% in Zstandard and 6% on the index files, and was idle for 11%. The largest Java entry was the risk tables' cache misses, at 4%.
The host also steals 10 to 15% from a machine that is nearly saturated.

Two sets of three machines ran side by side, with steps of 10 s. A cell is the highest step, in thousands of requests/s, in which
the median second had a p99 under 200 ms and nothing was refused. Repeated runs differ by up to 20%.

| Change | Set 1 | Set 2 | Adopted |
|---|--:|--:|---|
| None (from sampled seconds; set 2 with huge pages) | 175 | 150 | |
| Stage replicas at nice 5, and 512 datagrams per poll | 170 | | No: the replicas were ejected for lag again and again |
| Zstandard level -1, and 512 datagrams per poll | | 155 | No: a quarter more bytes cost what the level saved |
| **Full request datagrams**; from here on the fastest machine of set 2 leads | | 220 | Yes |
| That, with 512 datagrams per poll, rounds of up to 20 ms and 400 KiB, 8,192 records per cycle, and blocks of 7 datagrams | 260, the last step | | No, see below |
| **Full request datagrams and skipped late copies** (set 1 with 512 datagrams per poll) | 240 | 200 | Yes |
| That, with 512 datagrams per poll and the longer rounds | 200 | 185 | No |

**Full request datagrams.** In overload the leader received 21,000 to 26,000 datagrams per second, although a T of 100 ms allows
2,000. A gateway sends early when its backlog would fill a datagram. But it sent only the oldest batch, which spans 5 ms, and
restarted T. So a session that had once fallen behind sent a small datagram every 5 ms, and kept the leader slow. It now fills the
datagram, and the leader's machine receives 6,000 to 8,000 per second in overload.

**Skipped late copies.** A receiver used to decompress all three copies of a block. A summary of the block's headers now lets it skip
two. The order replica's thread fell from about 28% to 24% of a core at 220,000/s, which is below the resolution of the table.

The run with 260,000/s had a quiet host. To separate that from the settings, 16 partitions ran independently twice, and half of them
had the larger poll and cycle in the second run. The median change was 0 with them and -7,500/s without. Larger blocks saved about 2% of a core,
but lose more batches with each datagram.

### Withholding the redundant copies

Each machine sends every batch to the two other machines, which have computed it too. `git show 4346c72:benchmarks/withheld-copies.patch`, for commit
`cdb913e`, sends batches only to the sender's own slot under load, uncompressed, and marks to all three.

| Without the two adopted changes | Set 1 | Set 2 | A follower's machine sends |
|---|--:|--:|--:|
| Every copy | 175 | 150 | 15 MB/s |
| Withheld copies (set 2 with the longer rounds) | 250 | 200 | 2 MB/s |
| Withheld copies (set 1 with huge pages, set 2 with nice 5) | 325 | 200 | 2 MB/s |

This was the largest gain, and was rejected. The design requires that every replica sends its output to every receiver, because that is
why a crash causes no pause. With the patch, a crash stops the rest of its slot for 100 ms, so a second failure before the ejection would pause
the partition. The patch was only benchmarked, and has not passed the fault tests.

## From 1 to 32 partitions

The goal of 4,000,000 requests/s takes 32 partitions: in one run they held it for a step of 10 s with a p50 of 55 ms,
a p99 of 188 ms, a p99.9 of 304 ms, a maximum of 441 ms, a worst second's p99 of 301 ms, and no refusal.
**The target of 0.8 times linear growth up to 16 partitions is not met.**

| Partitions | Build | Highest step with a p99 of at most 200 ms, each run (requests/s) | Median | Share of linear growth | Most decided |
|--:|---|---|--:|--:|--:|
| 1 | A | 16 runs from 165,000 to 300,000 | 230,000 | 1 | 224,000 to 300,000 |
| 2 | A | 300,000; 330,000; 390,000; 500,000 | 360,000 | 0.78 | 446,000 to 500,000 |
| 4 | A | 660,000; 660,000 | 660,000 | 0.72 | 897,000; 971,000 |
| 8 | A | 1,120,000; 1,440,000 | 1,280,000 | 0.70 | 1,840,000; 1,800,000 |
| 16 | A | 1,920,000 | 1,920,000 | 0.52 | 3,470,000 |
| 1 | B | 16 runs from 165,000 to 250,000 | 210,000 | 1 | 194,000 to 275,000 |
| 16 | B | None: the lowest step, 1,920,000, had a p99 of 288 ms | | Below 0.57 | 3,450,000 |
| 32 | B | 4,640,000, with 0.05% refused; 4,320,000 had a p99 of 444 ms | 4,640,000 | 0.69 | 6,340,000 |

The partition with the slowest leader and the busiest accounts sets the p99 of all.

| Setting | Value |
|---|---|
| Servers | Three AMD EPYC VMs per partition, with 2 cores, 8 GiB and four nodes each. Sizes up to 16 ran side by side on the same 48. Their speeds differ by up to a factor of two, and change within minutes |
| Network | MTU 9,000, through tunnels that run on the VMs' own cores, so slower than a real one |
| Load | 200 gateways in every run. Per partition, one 4-core gateway machine with its own Zipf distribution over 375,000 accounts. 32 partitions had the 16 machines and 6,000,000 accounts of 16 |
| Steps | 10 s each and at most 10% apart, after 40 s of warm-up on a new cluster. Per partition from 120,000 to 250,000 requests/s; to 300,000 for one; from 105,000 to 210,000 for 32. Refused requests count as late, and every answer was checked |
| Command | `orderpipe bench DIR --share K/N --start-at TIME --report FILE --rate LIST --seconds LIST --warmup 40 --threads 2` |
| Builds | A is `c247a42`, and B is `aa7d9d6` |

Measured with `hot-account`, 20 gateways and an earlier, slower build on such machines, one partition held 125,000 requests/s.
Four partitions, on other machines, held 250,000/s, the highest rate tried.

## Why 16 partitions are not 16 times one

One partition is 6% of the requests, so the slowest partition sets the p99 of all. Two effects select it:

- The busiest of 16 partitions gets about 20% more requests than the mean. Each run hashes 16 accounts with 7% of a partition's load
  each to random partitions, so this varies with the seed.
- Sixteen independent partitions on the same 48 machines held between 165,000 and 300,000/s, with medians of 230,000 and 210,000.

So the roofline is 1 / 1.2 = 0.83 of linear on identical machines, and 165 / 230 = 0.72 on these with even traffic. If the busiest
partition is also the slowest, it is 0.60. One run measured 0.52, and another less than 0.57. In both, two leaders' machines were saturated at
the first step that failed, with 15 to 18% of their time stolen. 32 partitions reached 0.69, so the draw matters more than the count.

| 16 partitions on the same machines | Held at a p99 of 200 ms | Most decided |
|---|--:|--:|
| Before the two adopted changes | 1,760,000 | 2,460,000 of 2,880,000 offered |
| After | 1,920,000, and less in a second run | 3,470,000 and 3,450,000 of 4,000,000 |

The wrong guess was that a faster partition would improve the ratio. An earlier table had 0.73, from 1,600,000/s and four single runs with
a median of 137,500/s. The median partition has gained far more since than the worst of 16.

Three more runs do not count, because of the measuring script. It ended the check of one run with 16 partitions and of one with 32 too early,
when 14 and 2 of their 16 shares had passed. In the third, new nodes met a surviving machine of the previous cluster with the same keys.

| Not built | Assessment |
|---|---|
| Handing leadership to the fastest of the three machines | The most promising: the followers of a saturated leader are often a quarter idle. But speeds change within minutes, and a view change near the limit caused seconds of refusals |
| Placing accounts by their load | It needs accounts to move between partitions |

## Load from several machines

| Option | Result |
|---|---|
| One request stream, and a checker that collects all answers | Not built: one machine would see all traffic |
| A coordinator that starts the others over TCP | Not built: it needs a listener with authentication, for what a clock does |
| **Disjoint accounts and gateways, a start time, and merged histogram files** | Each machine checks its own answers. No account is used from two machines, and the skew is per machine |

## A partition that is down

The gateway library already kept partitions apart. The FIX front end did not: a resend's search for its
first attempt delayed all later requests of the session, and 16,384 unanswered requests stopped its reading.
Both now apply per partition.

One FIX session, with a third of its orders marked as resends, and an HTTP client then sent to 24 partitions while one
lost its majority. The others answered within 78 ms throughout. Requests for the failed one were refused, apart from 17
that had been transmitted and ended as unknown.
