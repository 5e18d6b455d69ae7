# Where the time went at `29cae89c`

The main job is 400,000 requests/s of standard traffic on `benchmarks/run-lan`, with a socket per gateway. Every answer was checked.
[Performance](../docs/reference/performance.md) has the current figures. Unless noted, they are from `c6f5435f`, on one 32-core AMD EPYC VM with one disk. The pause between huge pages was lengthened afterwards.

## In turn with `078302f7`

That build had no broker's rules. Each latency is 15 s from the first second of a new cluster, in ms, and the last row's is 60 s. There are one or two runs per row,
not three. The CPU wait on the host covers the whole turn.

| Servers | Build | p50 | p99 | p99.9 | Worst second's p99 | Decided per second under overload | CPU wait, s |
|---|---|--:|--:|--:|--:|--:|--:|
| 3 x 4 | `078302f7` | 1.35 | 2.9 | 15.0 | 18.1 | 1,330,000 | 0.1 |
| | New | 1.28 | 2.7 | 4.4 | 3.6 | 1,910,000 | 0.1 |
| 3 x 8 | `078302f7` | 1.16 | 2.2 | 3.0 | 2.5 | 2,040,000 | 5.9 |
| | New | 1.18 | 2.1 | 3.6 | 4.1 | 2,170,000 | 1.8 |
| | `078302f7` | 1.10 | 2.0 | 20.6 | 25.0 | | 0.2 |
| | New | 1.08 | 2.0 | 5.4 | 21.2 | | 0.9 |

So the latency and the rate of 3 x 8 are unchanged within the noise, with more rules, and the rate of 3 x 4 rose by 44% in that one pair. The [repetition](#three-turns-with-c2a8ddaa) does not confirm that gain.

Three earlier calls, on that and intermediate builds, mostly met hosts that withheld 24 to 420 CPU seconds per turn. There 3 x 8 had a p99 of 2.1 to 8.3 ms at 400,000/s, and decided
740,000 to 1,790,000/s. In the one quiet turn among them it had a p50 of 0.94 and a p99 of 1.7 ms. The close of a day, on a contended host, had a worst second of 3.1 ms.

### Three turns with `c2a8ddaa`

Each turn ran these commands on a new 3 x 4 cluster, and then on a new 3 x 8 cluster with an offered 3,000,000/s. The turns alternated on one EPYC VM, after a `fallocate` of 50 GB in `/dev/shm`.

    ./orderpipe bench $CLUSTER --rate 400000 --seconds 20 --warmup 0
    ./orderpipe bench $CLUSTER --rate 2400000 --seconds 5 --warmup 0 --take-over

All 24 runs passed the checker, with no unchecked or unanswered request, and none was refused at 400,000/s. Latencies are in ms. The CPU wait on the host covers both clusters of a turn,
which took 138 to 155 s, and 1,360 to 1,580 CPU seconds.

| Servers | Build | Turn | CPU wait, s | p50 | p99 | p99.9 | Maximum | Worst second's p99 | Seconds within 3 ms | Overload: decided per second | Overload: refused |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 3 x 4 | `078302f7` | 1 | 183.9 | 4.06 | 11.9 | 23.4 | 49.7 | 29.7 | 0 | 1,025,848 | 6,759,237 |
| | | 3 | 23.0 | 2.49 | 70.8 | 123.1 | 141.3 | 129.8 | 0 | 1,183,991 | 5,861,409 |
| | | 5 | 0.3 | 1.08 | 2.2 | 2.7 | 5.9 | 2.6 | 20 | 1,554,131 | 3,906,974 |
| | `c2a8ddaa` | 2 | 38.0 | 1.92 | 18.4 | 62.5 | 70.5 | 64.8 | 3 | 1,496,397 | 4,087,902 |
| | | 4 | 8.0 | 1.57 | 89.0 | 197.8 | 220.2 | 210.6 | 11 | 1,734,267 | 3,099,827 |
| | | 6 | 9.1 | 1.29 | 2.7 | 5.2 | 11.3 | 6.7 | 15 | 1,613,299 | 3,645,691 |
| 3 x 8 | `078302f7` | 1 | 183.9 | 1.09 | 4.6 | 7.5 | 12.8 | 8.1 | 14 | 1,438,796 | 7,710,016 |
| | | 3 | 23.0 | 1.89 | 24.0 | 41.4 | 50.7 | 43.0 | 4 | 2,169,172 | 3,958,298 |
| | | 5 | 0.3 | 0.95 | 1.7 | 2.4 | 10.9 | 2.2 | 20 | 2,500,795 | 2,280,955 |
| | `c2a8ddaa` | 2 | 38.0 | 2.24 | 32.8 | 63.1 | 94.8 | 72.7 | 6 | 1,887,648 | 5,098,847 |
| | | 4 | 8.0 | 0.85 | 1.6 | 3.3 | 10.5 | 2.8 | 20 | 2,494,763 | 2,257,502 |
| | | 6 | 9.1 | 1.22 | 3.4 | 6.0 | 12.7 | 5.0 | 13 | 2,340,694 | 2,838,406 |

**These runs show neither a gain nor a regression:** the builds' ranges overlap in every column. The median rate of 3 x 4 is 36% higher, but the old build's turns had the longer CPU waits, and its
one quiet turn is only 4% below the new median. That turn also met the target in every second on both sizes; the new build had no equally quiet turn.
Both builds had periods of several seconds with a p99 of 10 to 210 ms. They were not traced, so the host's CPUs or disk are suspects, not proved causes.

### Four turns with `29cae89c` on a quiet host

The same commands on 3 x 4 alone, with 4 s of overload. The CPU wait was 0.06 to 0.13 s in every turn, every answer was right, and nothing was refused at 400,000/s.

| Build | p50 | p99 | p99.9 | Worst second's p99 | Overload: million decided per second |
|---|---|---|---|---|---|
| `078302f7` | 1.26, 1.27, 1.20, 1.12 | 2.86, 2.63, 2.47, 2.33 | 5.4, 5.1, 3.3, 21.4 | 5.4, 6.5, 2.9, 30.2 | 1.34, 1.27, 1.51, 1.52 |
| `29cae89c` | 1.34, 1.23, 1.09, 1.17 | 3.53, 2.92, 2.22, 2.62 | 12.1, 12.8, 3.1, 5.3 | 19.0, 14.3, 2.8, 5.2 | 1.54, 1.79, 1.82, 1.62 |

The median rate is 20% higher, and the ranges do not overlap. The median p99 is 9% higher, within the ranges. Stalls of 20 to 40 ms occur in both builds
without any CPU wait, twice in the new one and once in the old, so the host's CPUs are not their cause. The disk and the moves to huge pages are not yet told apart.

## By phase

Means in microseconds, from `benchmarks/hops` over 3 s near the start of the new build's 15 s runs. Each step counts with its second-fastest replica, because an answer needs two.
The first row is from a trace of an earlier build.

| Phase | 3 x 8 | 3 x 4 | Limit | How the limit was counted |
|---|--:|--:|--:|---|
| Due time to stamp, and reply to caller | 460 | 430 | 250 | Half a tick, two hops, a quarter of a write, and half of 20 sends |
| Stamp to the order stage | 592 | 734 | 260 | Two hops, and the [bare write](round-pacing.md#two-writes-in-flight) |
| Order, with its send | 94 | 188 | 30 | 110 requests at 0.2 us, and a send |
| To the risk stage | 173 | 205 | 30 | A hop |
| Risk, with its send | 117 | 136 | 20 | 110 requests at 0.12 us, and a send |
| Reply, to the end of its 20 sends | 273 | 366 | 50 | A hop, and a few sends |
| **Whole request: p50, p99** | **1,176, 2,147** | **1,279, 2,691** | **640, 1,000** | The p99 has the disk's, and whole waits for halves |

The three machines' replies left after 1,164, 1,249 and 1,253 us on 3 x 8, and after 1,420, 1,629 and 1,833 on 3 x 4. These means exceed the median, because the sample has the
seconds in which each risk replica in turn stalled for 5 to 30 ms while its heap grew, [probably for huge pages](huge-pages.md). In a later, warm run the hop to the risk
stage and that stage took 60 to 95 us together.

## By thread, at saturation

From async-profiler on `078302f7`, on 3 x 4 cores of a Xeon at 1,120,000/s, in ns per request. Its cores were shared with builds, and about 1.9 times as slow as the EPYC's.

| Thread | All | Largest parts |
|---|--:|---|
| Order | 725 | Decoding 110, SipHash 70, output and fingerprint 70, index 210, sending three copies 97, receiving 61 |
| Risk | 485 | Prefetching 140, rules 177, receiving three copies 72, sending 53 |
| Sequencer | 440; the leader 540 | Receiving 130 to 175, sending 110 to 130, the log write 45 |
| Reply | 330 | Applying 120, sending 125, receiving 45 |
| Audit writer | 270 | Zstandard 150, writing 90 |
| Index writer and merger | 260 | Writing 62, gathering 36, sorting 43, merging 62 |
| **A machine** | **2,650** | The kernel is a fifth. Compilers add 130 in the first half minute |

No method has over 5% of a machine. At 400,000/s on 3 x 4, the order and risk threads take about 30% of their core each, and the compilers 35% of another in the first 10 s.

The stages alone, on the EPYC machine and the current code, took these median ns on days 1 to 5. The first day includes compilation.

| Stage | C2 | C1 only, days 1 and 2 | Targets |
|---|---|---|---|
| Order | 236, 223, 225, 234, 234 | 440, 447 | 200; 400 |
| Risk | 209, 184, 185, 188, 189 | 282, 287 | 120; 200 |
| Reply | 43, 39, 39, 40, 40 | 69, 71 | 60 |

## What each change gained by itself

| Change | Gain | Entry |
|---|---|---|
| A 4-core server shares its cores from 700,000/s on | 1,160,000 to 1,310,000/s against promotion by waits, on the Xeon. It replaces a switch | [Own core](own-core.md#sharing-the-cores-at-saturation) |
| No audit compression meanwhile | The writer fell from 32 to 17% of a core, at 1,490,000 and 1,310,000/s | The same |
| Huge pages for the risk replica's heap | Risk -9%; -18% with 3,000,000 accounts | [Huge pages](huge-pages.md) |
| Huge pages for the index's ring | Order -2.4%, index writer -4% | The same |
| Five methods split for inlining | Order -7% | [Inlining](huge-pages.md#inlining) |
| One descriptor for write-backs | Index writer -5% | The same |

[The previous tables](performance-078302f7.md) have the earlier changes, the trace of each phase, and the comparison with the releases.

Not built:

- **Planning during the log write.** The order stage applies a round in 66 to 85 us, of which planning is half. Saving 3% of the median would take a second copy of
  every batch, and rules for when to omit it.
- **Running the stages during the write** would save up to 0.28 ms. But a replica that applied a truncated entry must reload a checkpoint, and witnesses and
  digests treat every received entry as committed.
- **More pacing of background writes.** A trace of the block layer over 13 s at 400,000/s, on a quiet host, had 24 gaps over 400 us among 290,000 operations.
  An audit or index write was the oldest request in 7 of them. So on such a host they do not set the p99.

## What stands in the way

| Target | Now | What stands in the way |
|---|---|---|
| 3 x 8: p99 1 ms | 2.0 to 2.1 | The limit itself is 1 ms on this disk. Half of the median passes between the stamp and the order stage |
| 3 x 4: p50 0.8, p99 1.5 ms | 1.28, 2.7 | The same, and order and risk work on a burst one after the other, on one core |
| Every second within 3 ms | 54 of 60 on 3 x 8; 12 of 15 on 3 x 4 | The first seconds, with compilers and growing heaps. The later slow seconds were not traced |
| 2,000,000/s at a p99 of 3 ms | 5.6, for 6 s | Every 100 ms, 8,000 requests arrive in 1 ms. At a capacity of 2,300,000/s that alone queues for 2.5 ms |
| 4,000,000/s | 2,170,000 to 2,320,000 | A thread would have 250 ns per request. Risk takes 185 for the stage alone, and its links add half as much |
| 3 x 4: 2,500,000/s | 1,910,000 | The order thread: 230 ns for the stage alone, and a third more for its links and the kernel |
| `bursts` within 3 ms | 6.0 | 20,000 requests in 5 ms exceed the capacity by 9,000, which is 4 ms |
| Twice Aeron Cluster at an MTU of 9,000 | About equal | The rows above. Its highest rate was not measured again: the runs offered too much for their timeout |
| 1 ms each way: p99 within 1.5 ms of the network | 2.9, so 1.9 above it | The delay adds 1.0 ms to the p50 and 0.9 to the p99; the rest is the first row |

`brokerage` traffic saturated 3 x 8 at 600,000/s, in a run of 4 s that was not profiled. Its risk stage alone takes 750 ns on the busy Xeon, about twice the standard
traffic's time, which would allow about twice that rate. The heap grew by about 90 bytes per request there, so page faults and the moves to huge pages are suspects, as is the generator.

The delay came from a relay between TUN devices that keeps UDP segmentation. One that forwards single packets
had a p50 of 12.8 ms, on a contended host.

Not measured on this code: 5 minutes at 2,000,000/s, whose audit records and indexes would take 90 GB of the one disk, a late day, 200 gateways and separate machines.
