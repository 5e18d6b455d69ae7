# Batching and overload

Unless stated otherwise, figures are from one 8-core VM with 65,000-byte datagrams and one run per row. In overload runs the 12 nodes had
5 cores and the load generator 3; the cluster then sustained about 500,000 requests/s, with about 20% variation between runs.

## Overload amplified itself in three ways

| Symptom | Cause | Change | Result |
|---|---|---|---|
| At 800,000/s the leader was ejected for inbound loss three times in 7 s | After a probe, a gateway took the next status as its answer. A slow leader's older statuses triggered a retransmission of the whole credit. | An empty `Requests` message detects a lost tail, and queues behind the requests. Credit halved to 2,048. | Not enough: 2,000 and 3,500 socket overflows in two runs with phases of 1,200,000/s |
| Those overflows | 20 gateways sent every 500 us, although the round trip took over 100 ms | At most 8 datagrams per round trip, up to a delay of 5 ms | 14 and 0 overflows; no ejection |
| On three machines with MTU 1,500, 400,000/s offered gave 49,000/s, a third of the capacity | Followers repeated a repair request after 2 ms, while its response waited in a queue | The timeout follows the response time, and `CongestionWindow` limits uncommitted entries | 113,000 to 164,000/s for offers of 150,000 to 400,000/s |

In the last row the window shrank only three times, so the timeout probably did most of the work; the two were not measured apart.
Behind a 500 Mbit/s token bucket on loopback, both together cut the dropped packets from 46,888 to 373 at equal throughput.

The window counts uncommitted entries, not unapplied ones. Its minimum of 16 then still allows 16 datagrams per commit round trip, so a
false signal costs little on a fast network.

## Queue length

A gateway refuses new requests while its oldest queued one has waited longer than `maxQueueDelay`. With a fixed limit of 300 ms, the median
latency of a second under overload was 480 ms or more (that run also had the leader ejections). With a limit that falls to an eighth while refusals continue, and the smaller credit,
it was 70 to 210 ms after the first second. The full limit still admits a burst or the backlog of a failover.

The default is 1 s, so that a cold cluster refuses nothing. With it, an offer of 1,000,000/s for 12 s gave 419,000 to 733,000 decisions per
second of sending once the queues had filled (mean 570,000), and the median was 6 ms in the first second afterwards. A short overload is the
worst case, because it ends with the longest queue: after one of 2 s, refusals continued for more than a second.

## Fairness and bursts

One gateway offered 1,500,000/s and got 250,000/s. The other 19 offered 100,000/s, and none of those was refused (p50 21 ms, p99 106 ms).
Their delay is that of the flow window, which the runaway gateway keeps full.

Bursts of 5 ms at ten times a rate of 200,000/s caused no refusal.

## What gained nothing

Settings alternated every 5 s within one run at 400,000/s on all 8 cores, which were 82 to 86% busy. Medians of 12 seconds each:

| Setting | p50 | p99 | Datagrams/s |
|---|--:|--:|--:|
| **Batches clocked by the disk only** | 14.6 ms | 35 ms | 50,000 |
| At least 1 ms between batches | 16.8 ms | 51 ms | 46,000 |
| At least 1.6 ms between batches | 19.6 ms | 44 ms | 43,000 |
| Gateways send every 500 us, whatever the round trip | 20.5 ms | 40 ms | 54,000 |
| Replicas report every 20 ms, not 5 | 23.8 ms | 51 ms | 39,000 |

At 100,000/s and 200,000/s all differences were within the noise. The wrong guess was that the disk clocks 4,000 batches a second, so that
a minimum interval would save most datagrams. On 8 cores the leader's cycle already takes over 1 ms.

## Checkpoint interval

At 300,000/s, a checkpoint every 1,000,000 requests gave a typical second a p99 of about 36 ms, against 23 ms with one every 10 s. The longer
interval stays. Its cost is a longer rewind: service resumed 4.5 s after the rewind entry at that rate.

## The first failover of a member

At 200,000/s a member that led for the first time committed its first batch 78 and 84 ms after it gained the view; one that had led before
needed 11 to 29 ms. The difference was class loading, call-site linking and interpreted code. Each member now builds a leader and batches
scratch requests at start-up, and a first leadership takes 10 to 42 ms (four cases). The rest of a request's delay is the detection of the
failure, which adapts to recent pauses, and the backlog.

## The default of `maxQueueDelay`

At 300 ms, two of three runs at 400,000/s on 8 cores refused requests after a stall, although the
rate was below capacity. The default is therefore 1 s. With it, two runs of 8 s at 1,200,000/s
decided 581,000 and 607,000/s, against a capacity of about 620,000/s, and were normal from the second
second after the overload. The price is that refusals continued for over a second after an overload of
only 2 s, which ends with the long queue still full.

## A shorter limit for a growing queue

At twice the capacity the oldest request has waited 1 s only when 2 s of work are queued. A shorter limit
had refused requests after stalls. The two cases differ in their trend: the backlog of a stall shrinks.
So the shorter limit now applies only after three consecutive samples of growth, 100 ms of service time
apart. While refusals continue the limit is 50 ms.

Five cores for the nodes and three for the generator; 300,000/s before and after an offer of twice the
capacity. The duration of the refusals is their count divided by that rate.

| Limit while growing | Capacity | Refusals continue after an overload of 1 s | of 2 s | of 6 s or more |
|---|--:|---|---|---|
| 400 ms | 1,020,000/s | Into the next second | 0.13, 0.09 s | 0.03 s |
| **300 ms** | 850,000/s | 0.26, 0.28 s | 0.04, 0.05 s | 0.03 s |

With 300 ms, the second that began 1 s after each overload had a p50 of 3.2 to 6.2 ms and a p99 of 6 to
26 ms. Other seconds had 3.1 to 5.9 ms and 6 to 32 ms. Alternating phases of 4 s decided 815,000, 834,000
and 902,000/s at twice the capacity, and 844,000, 896,000 and 841,000/s at 1.2 times.

A killed and a paused leader at 400,000/s caused no refusal (one run each).
The price: a cold cluster that runs at half the offered rate refuses after 0.6 s instead of 2 s.

## Saturated machines

Servers of 4 cores had refused up to 46% while their host withheld CPU time. The question was whether throughput collapses. Batching does adapt.
On `run-lan 3 2` at 250,000/s, real-time loops took 40% of every core in slices of 2 to 20 ms: nothing was refused, at a p50 of 24 and a p99 of 48 ms.
On a slow host, offers of 600,000, 800,000 and 1,600,000/s decided 456,000, 517,000 and 505,000/s. But two mechanisms made an overload worse.

**Workers in the idle class starve.** The order stage stops when two index runs are unwritten, so throughput alternated between 59,000 and 1,204,000/s.
`StarvationGuard` now promotes a worker that mostly waits for a core. With 12 nodes on 8 cores of a slow host, one run without it refused 440,055 of 4,800,000 requests,
and the three around it 0, 0 and 29,452. It made no difference to the three offers above. A process that may not raise priorities keeps the workers of
[pairs](core-pinning.md#pairs) in the normal class.

**A lagging machine asked for more traffic.** An order replica whose own sequencer was 1 ms behind subscribed to another and sent it NAKs, so the slowest machine
got the log twice. A local source now stays while it advances. Three clusters of separate 2-core VMs switched that every 8 s, at 170,000/s from 200 gateways.
In the one whose leader stayed and whose chains all kept up, a follower sent 17 MB/s with it and 19 without. The p99 was 40 to 60 ms either way.
The source there waited 30 to 80 ms for a core, which still counted as a stop. After such a stall, its receiver now waits up to 250 ms.
