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
