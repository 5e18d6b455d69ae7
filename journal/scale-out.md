# Scaling out: datagrams, skew and the slowest leader

[Scaling](../docs/scaling.md) has the current figures. All machines were VMs on shared hosts, with a tunnelled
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

## Why 16 partitions are not 16 times one

One partition is 6% of the requests, so the slowest partition sets the p99 of all. Two effects select it:

- The busiest of 16 partitions decided 22% more requests than the mean.
- Four runs of one partition, on different machines, held between 125,000 and 200,000/s.

The slowest of those machines with the busiest partition gives 125,000 / 1.22, which is the 100,000/s per partition
that was measured. The mean CPU use of a server at that rate is the same with 1 and with 16 partitions, 1.3 to
1.4 cores.

So with this traffic the roofline is 1 / 1.22 = 0.82 of linear even on identical machines, against a target of 0.8 and
0.73 measured. A slowest machine at 125,000/s, against the median of 137,500, lowers it to 0.75. The steps of the
measurement are coarse too: the next one, 125,000/s per partition, would be 0.91. The attempts were the longer T and the
lower priority above. What remains is the balance, and not the cost per partition.

Not tried: handing leadership to the fastest of the three machines, and placing accounts by their load.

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
