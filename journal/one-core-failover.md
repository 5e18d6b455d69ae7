# Failover on one-core machines

## 100 machines

A rehearsal with 324 nodes had the large run's load per machine. It passed its check, and showed two problems:

- Nodes that started under load [stayed interpreted](small-nodes.md#compiler).
- A refill stalled its partition for 1.1 s, with refusals. The first guess was class loading, and linking that code at
  start-up did not remove the stall. The second was the two key derivations for each gateway's table request. With
  those cached, the large run still refused requests during refills. The cause is [below](#delays-of-seconds-on-one-core).

## 1,000 machines

The build was `a411c7c` with that cache, and with a longest `status` timeout of 2 s instead of 2.5 s.
Without faults, servers used 63% of their core, as in the rehearsal, and the p99 was 76 ms against 81.

Run 1 is incomplete. One gateway's request stayed unresolved from the second power loss on. The network's own monitoring
had reported 27 broken links to that machine, and to no other, before the first fault. After the run it could not open
TCP connections to about 490 of the 872 servers and spares, while the operator's machine saw all nodes active. That points
to the network, but the links of the stalled partition were not examined at the time. Run 2 replaced that machine. It is
a third as long, and no replaced machine returned in it, so it is the less strict test.

Refusals came in bursts of a few seconds, around refills, power losses, and changes of the packet loss. 1% loss
everywhere is the worst case for the failure detector: it ejected up to 551 nodes at once, although their peers were no
better, and the sum of the view numbers rose by about 300.

One partition did not reproduce the long delays. With three hosts and a spare pinned to one core each on loopback,
100 gateways and 1,600 requests/s, killing the leader's host delayed a request by 105 ms, and the refill by 62 ms.
The suspects were the ejections under general loss, and that network's tunnels, whose first packet to a new peer can
take seconds in so large a cluster.

## Delays of seconds on one core

In the worst seconds of run 2, 96 to 99 gateways had a delay over 1 s. So whole partitions stalled, and not single links.
The records name no partition, and the servers' logs were not kept. Three small runs therefore repeated the load per
partition: 1,555 requests/s from 100 gateways, on three one-core VMs. The first two logged each node's message counts
every 250 ms. All sampled each thread's CPU time.

| Run | Partitions | Build | Result |
|---|--:|---|---|
| A | 4 | `467165f` | Stalls of about 1.5 s at a refill and 5 s at a failover. The last fault came before the previous machine had recovered, so two partitions lost their majority and the check did not finish |
| B | 4 | `723f424` | 11 of 12 machine failures and all refills stayed under 650 ms. One failure came 1.5 s after the previous machine's sequencer was readmitted: 3.5 s, and 1,730 refusals |
| C | 6 | `a86eb3e` | [18 machine failures](../docs/fleet-faults.md#failures-on-one-core-machines), at most 757 ms, no refusal. The shortest such interval was 6 s |

### Roofline

These VMs send and receive 10,000 to 14,000 datagrams per second, and the leader's machine already handles about 8,500.
While rarely used code is interpreted and compiled, the capacity is halved or worse. Loopback has neither the tunnel nor
the steal time, which is why it reproduced nothing.

### Causes

1. **The gateways kept a slow leader slow.** After three round trips without an answer, every session probed three
   sequencers and sent three NAKs, and repeated that every 60 ms or so. Probes rose from 280 to about 1,600 per second
   and machine. One late probe switched a session to a follower, which reordered its requests, and each gap report made
   it retransmit its window. The leader received up to 27,000 request messages per second instead of 1,700. Its peers'
   messages waited in the same socket, so it also gave up views.
2. **A sequencer that had just started became the leader.** Its polling thread got 8% of the core, and the compilers 32%.
   General loss made that likely, because the new member had no loss history and its healthy peer was
   [ejected](failure-detection.md).
3. **Background work on the same core.** A new slot table was sent in answer to nearly every gateway datagram. Connection
   probes took 4% of a slow leader's core. In run B, the supervisor that `up` starts last took 20% for 20 s.

### Simulation

The simulator showed none of this, because datagrams cost no time in it. `--small-machines` charges 60 to 100 µs per
datagram. After a failure or refill it doubles that for 0.7 s, or for 2.5 s on a machine that has just started. The old
code then often never recovered. Each row is seeds 1 to 24, before the ejections under general loss were fixed.
The last two columns omit the seeds that never recovered.

| Code | Seeds that failed | Never recovered | Median of the longest delay | Refused |
|---|--:|--:|--:|--:|
| Start | 22 | 7 | 2.8 s | 112,840 |
| A repair interval in proportion to the round trip; no budget, and the old clock | 17 | 3 | 1.9 s | 42,967 |
| **All changes below** | 2 | 0 | 492 ms | 199 |
| Without the retry budget, a fixed interval that grows with the gateway count | 23 | 7 | 2,746 ms | 106,869 |
| Without waiting for two probes before changing the route | 2 | 0 | 550 ms | 1,484 |
| Without pacing requests by the age of the oldest | 3 | 0 | 567 ms | 56 |
| Without backoff for a repeated gap | 2 | 0 | 492 ms | 25 |
| Without limiting the gateways' table exchange | 2 | 0 | 484 ms | 36 |
| Without counting repeated lateness in the protocol clock | 1 | 0 | 535 ms | 2 |
| Without avoiding a leader that is warming up | 2 | 0 | 492 ms | 199 |

The round trip was the wrong guess: at 15 requests/s a session's estimate is seconds out of date. Only the budget has a
gain beyond the noise here. The model has no cost per message, key derivation or cold leader, so the other changes rest
on the traces of run A. The old clock took 1.1 s to detect a dead leader, but only while the followers were saturated.

Run B and further seeds led to these changes, which were not measured one by one:

- The progress timeout is 1.6 s while the only other member is warming up. It had passed the lead to that member.
- A lossy leader hands over only if all three members are live, and after a failure an ejected member is preferred to
  one that is warming up.
- No loss probes are sent to a node whose peer is down. They were up to a third of a simulated machine's datagrams.
- Idle sessions probe less often when there are many gateways.
- Compilers run at nice 5. In run B, four machines with it were readmitted 23 to 28 s after their restart, and four
  without it after 28, 30, 30 and 51 s. [Nice 15](small-nodes.md#compiler) had starved them.

After run C, two seeds left a node ejected for loss in an idle cluster. Another suspect took all of the leader's probes,
and probes from the node's own slot cannot clear it. Every sequencer now probes an ejected node, on a separate timer.

299 of seeds 1 to 300 then passed. **Seed 25 fails**, with a delay of 1,074 ms and 5 refusals. It has 200 gateways, one
lossy machine, and the other two fail 2.4 s apart. The lossy follower took 0.3 s to join the first new view, probably
behind the first second of loss probes. An earlier build failed seed 162 instead, where a lossy leader handed over to a
member that was warming up. That remains possible.

Not tried: a second socket that gives node messages priority over those of clients, and only the C1 compiler. Slow first
packets occur only in clusters of hundreds of machines, so their part in the large run is still unknown.
