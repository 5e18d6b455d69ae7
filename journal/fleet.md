# The fleet

## Questions

1. What do latency, the highest rate and the three failures look like on the largest number of one-core servers that is available? `202164c2` had a p99 of 81 ms
   at 400,000 requests/s on 500 machines, and its limit was not found. Only the whole fleet has a gateway that talks to hundreds of partitions, and the slowest of hundreds of machines.
2. Before that: how long does a one-core server take to rejoin after a power loss, what delays requests then, and what limits its rate? Four partitions with the fleet's 50 gateways answer that.

## Four partitions first

At 32,000 requests/s per partition, every leader's machine was 1 to 3% idle and received 7,400 to 8,600 datagrams a second, while its followers were about a fifth idle.
A gateway's share of 160 datagrams per round trip was three. These are the mean second's p50 / p99 in ms, in two turns on the same machines:

| Datagrams per round trip and gateway | 2,700/s per partition | 32,000/s | 67,000/s |
|---|---|---|---|
| 3 | 14.5 / 48, 12.6 / 43 | 30 / 79, 28 / 74 | 50 / 144, 45 / 109 |
| **2** | 13.6 / 45, 14.1 / 51 | 23 / 61, 24 / 73 | 32 / 75, 35 / 81 |
| 1 | 20.2 / 55, 17.0 / 47 | 29 / 69, 25 / 66 | 42 / 102, 33 / 79 |

So all gateways now share 128. That leaves each of 20 gateways six instead of eight, which [makes no difference](speculation.md#afterwards) on large servers.

Their other figures foretold the fleet's: with three datagrams, a power loss delayed requests by at most 345 ms, the four machines were back after 7.5 to 14.2 s, and the
first refusals came at 100,000/s per partition.

## 500 machines

1,000 were not available. Build `e1303331` ran 150 partitions, which are 1,800 nodes, on 450 one-core servers in three failure domains, with 3,000,000 accounts. Each of 50
other machines ran one gateway, which sent to all partitions. Ten of those had two cores, as all 50 had in the [baseline](baseline.md), and 40 had four, so that they could offer the
highest rates. All were EPYC VMs on shared hosts, whose speeds differ by a factor of two or more. The network is tunnelled through their own cores, with an MTU of 9,000.
Its idle round trip had a p50 of 2.1 ms and a p99 of 7.6.

```sh
orderpipe init DIR --test --host-file HOSTS --partitions 150 --gateways 50 --accounts 3000000 --datagram-bytes 8972
orderpipe supervise DIR HOST    # on each server, after format
orderpipe bench DIR --rate RATES --seconds SECONDS --warmup 14 --share K/N --start-at TIME --report FILE --partition-series FILE
```

One two-core gateway machine reached few servers, because the network's links to it were missing. It got no decision in run 1, which therefore has 98% of the rate, and was left
out afterwards. Run 3 used only the four-core ones. Steps lasted 10 to 24 s, and all 962,000,000 answers of the four runs were right. The old build did not run on these machines.
Times are in ms, and a refusal counts as late.

| Offered requests/s | Run | p50 | p99 | p99.9 | Maximum | Worst second's p99 | Refused | `202164c2`: p50, p99 |
|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 400,000 | 1 | 18.7 | 109 | 220 | 616 | 272 | 0 | 24, 81 |
| | 2 | 16.7 | 70 | 125 | 347 | 82 | 0 | |
| 1,600,000 | 1 | 33 | 138 | 420 | 945 | 241 | 0 | 55, 141 |
| 4,800,000 | 1 | 43 | 170 | 354 | 754 | 353 | 0 | 80, 287 |
| | 2 | 42 | 132 | 236 | 560 | 175 | 0 | |
| | 3 | 39 | 194 | 402 | 682 | 353 | 0 | |
| 7,000,000 | 3 | 45 | 975 | 1,676 | Late | 1,352 | 0.03% | |
| 10,000,000 | 3 | 57 | 1,365 | 2,531 | Late | 2,339 | 0.09% | |
| 13,000,000 | 3 | 74 | 5,452 | Late | Late | 6,345 | 0.33% | |
| 16,000,000 | 3 | 111 | Late | Late | Late | Late | 1.6% | |

The last step decided 15,700,000 requests/s. The median server was then 4% idle, so that is about the limit. The two-core gateways alone had a typical p50 of 17 to 19 ms at
400,000/s, and of 48 to 49 at 4,800,000/s.

## Where the time goes

A request needs three one-way trips and a sync, so the limit is about 3.5 ms at p50 and 12 at p99. The [bare probe](separate-machines.md) has a p50 of 5 to 11 ms on such machines.

| Run 2 and 3 | 400,000/s | 4,800,000/s | 10,000,000/s | 16,000,000/s |
|---|---|---|---|---|
| A partition's mean latency: median, 90th percentile, last | 21, 28, 38 | 45, 58, 71 | 91, 132, 413 | 493, 872, 2,304 |
| A gateway's typical p99: median, 90th percentile, last | 57, 66, 118 | 104, 127, 205 | 158, 370, 2,049 | 961, late, late |
| A server's core in user code, % | 27 | 31 | 37 | 42 |
| In the kernel, % | 39 | 37 | 36 | 36 |
| Of both, in the tunnel's process, % | 17 | 16 | 15 | 15 |
| Withheld by its host, % | 8 | 10 | 12 | 14 |
| Waiting for the disk, % | 1 | 0 | 0 | 0 |
| Idle: mean, and 10th percentile, % | 27, 8 | 23, 1 | 15, 0 | 9, 0 |
| A server's datagrams/s in and out, local ones included | 3,200, 3,400 | 3,200, 3,300 | 3,100, 3,500 | 3,300, 3,600 |
| A gateway's datagrams/s in and out | 8,200, 6,500 | 12,200, 9,500 | 16,300, 7,900 | 17,200, 5,600 |

**The median is fixed cost.** Forty times the load adds 15 points of user time to a server, and nothing else. Its 6,500 datagrams a second take the same two thirds of the core at
every rate, because rounds and the gateways' intervals grow until the core suffices. At 400,000/s a session has 53 requests a second, so almost each has a datagram of its own.
Merged replies removed most of the second and third copies: a gateway receives 1.3 datagrams for each that it sends, against 2.5 before.

**The tail is the hosts.** In every step up to 10,000,000/s, each of the three slowest gateways either had only two cores or lost 50 to 215% of one to its host. Two such gateways send
4% of the requests, and so set the p99 of all. The slowest partitions mostly had one server with 0 to 5% idle time, which lost 17 to 50% to its host, while another was up to half idle.
Leaders handed over as slow about 110 times a minute.

A slow gateway received up to three datagrams for each that it sent. The suspect is its overdue timer: a session that asks for a reply gets all copies for 10 s, which slows it further.
That was not confirmed. A tunnel hides its queue from the gateway, which on a real network reads its socket before its timers.

## Failures

One run of 135 s at 400,000/s, with no refusal. Without a fault, a second's p99 was 66 to 85 ms before the first one, and the longest delay 253 ms. Later quiet seconds reached 745.

| Fault | Worst second's p99 | Longest delay | Result |
|---|--:|--:|---|
| All 150 leaders are killed at once | 236 | 729 | The next second had a p99 of 112 ms |
| The 150 servers of one domain lose 1% of their packets for 18 s | 149 | 494 | Its nodes were ejected after 1.8 s at the median and 2.8 s at the 90th percentile, and no other was ejected for loss |
| The 150 servers of another domain lose power | 126 | 308 | |
| They restart 20 s later | 198 | 635 | A machine's four nodes were readmitted after 8.8 s at least, 14.7 at the median, 21.7 at the 90th percentile and 51 at most |

A delay of 832 ms occurred while the domain was down, in a partition whose two remaining servers lost 15 and 18% to their hosts.
45 of the 600 nodes were not back after 20 s, and 7 not after 39 s; the baseline had 8. A restart is bound by the core, which is never idle in it. At the median, 6 s pass until the supervisor and
the four JVMs have started. The last machine needed 26 s for the same instructions.

## What stands in the way

| Target | Result | What stands in the way |
|---|---|---|
| p50 8 and p99 30 ms at 400,000/s | 17 to 19, and 70 to 109 | The datagrams that the design requires take two thirds of a core here. [Five variants](separate-machines.md) with longer rounds or fewer reports gained nothing clear |
| p99 100 ms at 4,800,000/s | 132 to 194; the median gateway has 100 to 120 | The same, and gateways on starved VMs |
| A limit of 10,000,000/s or more | 15,700,000/s decided; the first refusals at 7,000,000/s | |
| Longest delay 500 ms in a power loss, and all active within 20 s | 832 ms, and 87% of the machines | The start of five JVMs on one core, whose speed varies by a factor of four |
