# The main job on separate machines

## Questions

Emulated servers share one kernel, one disk and a network with a round trip of 30 us. They cannot answer:

1. Is the p50 at 400,000 requests/s on three 8-core machines within 1.3 times that of a probe that only moves and syncs the same bytes? `202164c2` had 6.6 to 15 ms.
2. Rounds are now shorter, and were tuned where a datagram is cheap. Does that cost more than it gains where the network is tunnelled through the machines' own cores?
3. Do three one-core machines hold the 150,000/s and the p50 of 6 ms that their emulation holds? A fleet is made of those.

The smallest cluster for that is three servers and one load machine of each size.

## First run, on `7f99263b`

EPYC VMs on shared hosts, whose speeds differ by up to a factor of two. The MTU is 9,000. The round trip had a p50 of 1.4 ms and a p99 of 3.0 to 4.5, and a bare sync took 0.12 ms.
The tunnel delivered at most 200 MB/s to an 8-core machine, and 55 MB/s to a one-core one. There were 20 gateways with a socket each, and every answer was checked. Each row is one run, in ms.

| Servers | Load | p50 | p99 | Worst second | Remark |
|---|---|--:|--:|--:|---|
| 3 x 8 | The probe at 400,000/s, twice | 2.7, 3.3 | 6.4, 9.4 | | It answers from the first copy, and sends once per millisecond |
| | 400,000/s, twice | 4.1, 4.2 | 13.2, 8.0 | 36, 21 | |
| | The same, sending once per millisecond | 3.6 | 21.9 | 42 | |
| | The same, with shared sockets | 4.0 | 12.8 | 22 | A twelfth of the gateways' datagrams |
| | 1,000,000/s | 5.7 | 102 | 169 | |
| | 1,600,000/s | 56 | Late | | 1,340,000/s decided. The leader changed twice, as too slow |
| 3 x 1 | The probe at 2,700/s, twice | 5.0, 10.8 | 10.7, 29.8 | | |
| | 2,700/s, a fleet partition's share; twice | 18.3, 12.5 | 75, 38 | 121, 73 | |
| | 32,000/s | 29.7 | 103 | 153 | |
| | 80,000/s | 51 | 141 | 170 | Nothing refused. `202164c2` was saturated at 60,000/s |

1. The p50 is 1.3 to 1.5 times the probe's. The host withheld 0.1 to 1 core from one of the servers, and an answer needs two of them.
2. No, on large servers: the tunnel takes half a core of eight, and a twelfth of the gateways' datagrams leaves the p50 as it is.
3. No. At 2,700/s, the servers were 45 to 99% busy, against 25% at half that rate in the emulation. The slowest one, in percent of its core:

| Java code | Kernel, for the nodes | Tunnel | Kernel workers, and the host's memory scan | Compiler and background threads | Idle |
|--:|--:|--:|--:|--:|--:|
| 28 | 15 | 18 | 9 | 4 | 22 |

There were 157 rounds per second. In each, a follower's machine sent 25 datagrams, of which 12 were replies, and a log write took 1.2 to 1.7 ms from submission to completion.
A datagram between machines costs about 60 us on each side there, four times the emulation's. The copies that the design requires are about 12 out and 12 in per round,
so 1.5 ms of a core that also runs four processes with cold caches. A relay between gateways and partitions would not change that, and would add two hops and two waits.

## Second question: the settings of a one-core server

The shortest round interval, and the choice of C1 alone, come from the emulation, where a datagram costs a quarter as much. Are they right for a partition of a fleet, which has
50 gateways and 2,700 requests/s? Machines differ more than settings, so four sets of three servers and a load machine each run every variant.

p50 / p99 in ms, of 25 s after 15 s of load, with encryption and before any change. The hosts withheld up to a third of two servers of set 3.

| Variant | Set 1 | Set 2 | Set 3 | Set 4 | Leader's idle share |
|---|---|---|---|---|---|
| Rounds at least 6 ms apart | 11.3 / 40 | 11.7 / 42 | 17.7 / 185 | 16.3 / 51 | 11 to 18% |
| 10 ms | 14.9 / 40 | 13.8 / 26 | 21.5 / 184 | 13.8 / 27 | 29 to 43% |
| 15 ms | 18.1 / 35 | 18.2 / 34 | 23.3 / 141 | 19.1 / 36 | 33 to 49% |
| 6 ms, replies not merged | 13.3 / 46 | 12.5 / 41 | 15.3 / 163 | 15.2 / 78 | 10 to 31% |
| 6 ms, with C2, after 170 s of load | 11.6 / 29 | 15.8 / 55 | 13.8 / 136 | 10.6 / 32 | 20 to 44% |

C2 gains nothing clear for its three minutes. A server that is nearly saturated also loses 12 to 20% to its host, so the p99 needs longer rounds there.
Merging saves a server no datagram: a reply replica sent 11 to 17 per round, of which four were reports, and 6 to 18% of the rounds timed out.

**Third question.** Does an interval that follows the stages' delay more steeply find 10 ms by itself, and does a delivery that is reported with the next round save its share?

Five other sets, in the same way:

| Variant at 2,700/s | Set 1 | Set 2 | Set 3 | Set 4 | Set 5 |
|---|---|---|---|---|---|
| **Unchanged** | 10.7 / 34 | 13.5 / 46 | 11.0 / 35 | 9.9 / 28 | 20.3 / 74 |
| An interval of 10 times the delay, instead of 2 | 10.7 / 33 | 15.9 / 55 | 12.0 / 42 | 11.8 / 42 | 25.7 / 120 |
| A delivery waits 12 ms for the next report, instead of 0.5 | 10.0 / 29 | 13.3 / 47 | 10.6 / 43 | 10.4 / 25 | 18.8 / 86 |
| Both | 10.2 / 30 | 12.6 / 45 | 11.4 / 39 | 11.4 / 42 | 27.8 / 140 |
| **Unchanged, at 32,000/s** | 23 / 68 | 52 / 546 | 38 / 161 | 27 / 84 | 70 / 574 |
| Both, at 32,000/s | 21 / 64 | 31 / 103 | 28 / 92 | 24 / 69 | 62 / late: 3% refused |

No. The steeper interval follows the host's stalls, and not the load. The later report saves a tenth of a server's datagrams, which shows only at 32,000/s, and it would
lengthen the wait for a stalled replica to 20 ms. Neither was adopted. So a fleet of these machines should have a p50 of 10 to 14 ms at 400,000/s, against 24 before and a target of 8;
the probe alone has 5 to 11. At 4,800,000/s its slowest partitions will be saturated.
