# Fewer datagrams for many gateways and partitions

**Problem.** Each reply replica sent every session its own copy of each round's replies. With 200 gateways at 400,000 requests/s, the reply thread spent 63%
of its time in `sendmsg`, and 1.05 ms passed from applying a batch to sending it. With 50 gateways and 150 partitions, the gateways' machines were saturated
by 2.5 datagrams back for each one out.

## Merging on the way

| Option | Assessment |
|---|---|
| Defer the third copy until the gateway acknowledges | The acknowledgement arrives through the log, two round trips later. It saves a third at most. Not built |
| Routers that bundle sealed datagrams | A new kind of process that needs its own failover. To merge a gateway's 6 datagrams per millisecond there can be only about three, each with a third of all traffic. Not built |
| Gateways of one process share a socket | It exists as `GatewayConnection`, and needs the gateways on one thread |
| **The reply replicas compare their digests, and one sends** | Built. No new process, and two thirds fewer replies |

Each replica reports its released digest to the other two. It sends the sessions whose ID modulo 3 is its slot, once a peer's digest equals its own, and marks the
replies as confirmed. It drops its copies for the other sessions when their replica reports the delivery. Otherwise it sends them after three times the usual
delay of that report, and at least 2 ms. Until a late replica has caught up, nobody waits for it again. A session that asks for a reply gets all copies for 10 s.

This costs a hop, and the sender's own stalls are no longer hidden by the two others. So it applies only from 32 open sessions and 6 runs per batch.
A replica that reaches its peers but no gateway delays its sessions by one NAK in every 10 s.

## Sessions that open only when used

Commit ba53c152 builds them. In the simulator, an unused session among 20 partitions then sent nothing, instead of 4.6 datagrams a second. Its first request took 12.7 ms instead of 7.0.
They were removed again:

- With traffic from every gateway to every partition they save nothing.
- An open session that is idle costs only its probes. Those now go to the leader alone, which is 0.7 datagrams a second among 150 partitions, instead of 2.
  So a gateway whose clients live in few partitions already has all but 100 datagrams a second of the gain.
- Without probes, the partition's trading day becomes stale, and the gateway would date a request wrongly.

## Every gateway to every partition

Simulated: 50 gateways, 2 partitions on one-core servers with 80 us per datagram, 0.5 to 1.5 ms each way, and 53 requests/s per session, as in the fleet.
Gateways cost nothing there, so it shows the price of merging, and not its gain. Datagrams are per request, and times in ms. Rows with three figures have three seeds.

| Variant | From gateways | Replies | Statuses | Between nodes | p50 | p99 |
|---|--:|--:|--:|--:|--:|--:|
| Before | 1.02 | 2.15, 2.14, 2.13 | 0.13 | 2.08 | 13.3 | 20.4, 20.6, 20.4 |
| Merged replies | 1.02 | 0.89, 0.92, 1.01 | 0.13 | 2.49 | 14.0 | 21.6, 21.3, 21.4 |
| A later build with shorter rounds and probes to the leader, not merged | 0.96 | 2.41 | 0.05 | 2.54 | 11.7 | 17.5 |
| The same, merged | 0.94 | 1.03, 0.85, 0.86 | 0.04 | 3.15 | 14.1 | 22.9, 23.3, 23.1 |
| The same, all gateways on one socket | 0.74 | 0.22, 0.19, 0.19 | 0.04 | 3.18 | 13.1 | 20.6, 20.5, 20.7 |

A gateway's datagrams fall from 3.3 to 1.9 per request. The fleet itself was not run again. A request that finds its session idle still leaves at once, in a datagram of its own.

## 200 gateways

`run-lan 3 4` at 400,000 requests/s, in runs of 4 or 5 s. The target of 3 ms is missed, and the hosts differ too much to state the gain.

| Host | Merged: p50 / p99, ms | Not merged |
|---|---|---|
| Quiet, with 20 cores for the gateways; 10 and 16 sender threads | 2.8 / 5.3, 3.7 / 8.9 | Not run |
| Contended, with 20 cores | 4.2 / 10.0 | 5.2 / 10.6 |
| Shared with other work, with 4 cores | 1.8 / 5.3, 4.6 / 10.8 | 3.1 / 21.9, 2.8 / 6.8 |

Without spinning, the reply thread took 42% of a core instead of 67% (one run each), and the leader's 65%. A gateway sends one datagram per round trip, so the slowest requests take two.
Two datagrams per round trip gained nothing: 4.4 / 9.5 on the contended host, and 2.3 / 8.3 and 1.9 / 10.2 on the shared one.
