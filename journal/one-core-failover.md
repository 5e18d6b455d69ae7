# Failover on one-core machines

A failover may delay a request by at most 1 s, and must refuse none. [Another entry](fleet-failover.md) has the
current figures. All machines were VMs on shared hosts, whose speeds differ by up to a factor of two, with a tunnelled
network that runs on the VM's own core. Each figure is one run unless it lists more.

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
| C | 6 | `a86eb3e` | 18 machine failures, at most 757 ms, no refusal. The shortest such interval was 6 s |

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

299 of seeds 1 to 300 then passed. Seed 25 failed, with a delay of 1,074 ms and 5 refusals: its lossy follower took 0.3 s
to join the new view. An earlier build failed seed 162 instead, where a lossy leader handed over to a member that was
warming up.

## Margin below 1 s

Any change shifts a seed's schedule, so the rest was judged by the distribution of each seed's longest delay.

### Two limits

**Datagrams.** A slowed machine handles 5,000 per second. At 1,600 requests/s the leader's machine needs 3,200 for requests
and replies. Counted from the timers, 100 rounds per second, their heartbeats and the reports add about 6,800. Loss
probes add up to 4,800 on a suspect's machine, and the retries of 200 stalled gateways 2,400 on every machine.

**Consecutive losses.** With fewer datagrams, the longest delays clustered at 280, 530 and 780 ms, which are multiples
of the retry budget's 250 ms. A retry needs up to three datagrams, so at 1% loss it fails 3% of the time, and some session
fails several times in a row. The budget that had ended the collapse now set the tail. Retries had to become more
frequent, and therefore cheaper: [each repairs only the likely loss](../docs/integrating/client-library.md).

### Simulation

Before these changes, 14 of 2,000 seeds failed, and the longest delays had a median of 440 ms and a maximum of 1,289.
After them none failed, and all stayed under 800 ms.

Each row lacks one change. The first two and the last ran seeds 1 to 800, and the others 1 to 400. All passed.

| Longest delay of a seed, ms | Median | p90 | p99 | Maximum | Mean p50 of all requests |
|---|--:|--:|--:|--:|--:|
| All changes | 229 | 363 | 470 | 580 | 18 |
| Without selective retries every 83 ms | 333 | 514 | 671 | 799 | 19 |
| Without a quarter of the loss probes | 287 | 447 | 712 | 781 | 23 |
| Without omitting link heartbeats in a steady stream | 247 | 380 | 491 | 660 | 21 |
| Without reports every 50 ms in a slow stream | 242 | 374 | 497 | 657 | 16 |
| Without rounds of 30 to 40 ms after a failover | 239 | 369 | 542 | 721 | 15 |
| Without a log status every 20 ms instead of 5 | 236 | 359 | 478 | 773 | 19 |
| Without keeping a lossy leader while its successor warms up | 235 | 371 | 468 | 526 | 19 |
| **Without repeating a view's first status to silent sessions** | 237 | 346 | 467 | 512 | 18 |

The repeated status gained nothing and was removed. The rule for a lossy leader gains nothing here either. It stays,
because the model has no interpreter, and run A shows what a cold leader costs.

A second socket for node messages was not built. Its cheap equivalent, reading 256 datagrams per cycle instead of 64,
had no gain before the selective retries: a median of 312 against 323 ms in 160 seeds.

Fewer probes exposed a defect in 2 or 3 of 160 seeds. A gateway knew of the availability only through one member, whose
first status after a restart then made it refuse requests. A positive status now replaces the other members' older ones.

### Real machines

Eight clusters of three one-core VMs ran side by side, each with 1,555 requests/s from 100 gateways and 1% loss on the
servers. Each machine was paused, killed and restarted as soon as the previous one's nodes were readmitted. So from the
third failure on, both survivors had just started. Each figure is one cluster. No request was refused.

| Servers | Failures | p50, ms | p99, ms | Maximum, ms | Sequencer's restart, s |
|---|--:|---|---|---|---|
| Start | 12 | 52; 38 | 261; 212 | 610; 810 | 16 to 33 |
| Fewer loss probes and link heartbeats | 6 | 34 | 199 | 611 | 19 to 26 |
| Also longer rounds, statuses and reports | 15 | 27; 26 | 182; 217 | 590; 593 | 10 to 27 |
| Fewer loss probes and link heartbeats, C1 only | 3 | 21 | 92 | 398 | 12 to 22 |
| All, C1 only | 13 | 17; 16 | 67; 104 | 335; 463 | 7 to 21 |
| **The same, with the gateways' selective retries** | Not counted | 20; 17 | 117; 85 | 285; 296 | |
| The same, without the longer reports | Not counted | 18; 22 | 86; 115 | 334; 374 | |

The runs took 154 s, and those of the last two rows 114 s. With both compilers, a restarted machine had no idle time for
15 to over 35 s, and C2 took up to half of the core. With C1 alone it was idle again within 6 s of its readmission.

The price is capacity. With 12 gateways and the same loss, two clusters with C1 began to refuse at 75,000 requests/s, and
decided 68,000 to 82,000 of 100,000. Two with C2 decided 81,000 to 86,000, and all. A promise outranks that fifth, so one
core gets C1 only. Two cores keep C2.

An earlier round tried C1 at nice 0 with C2 at nice 15, and a fixed round interval of 20 ms. The maxima were 407 to 832 ms,
against 562 without either. That round's check is incomplete, because the script stopped the servers too early. It also
once paused a machine while another's order replica was still catching up, which correctly caused refusals.

Not tried: C1 only for sequencers, a lower priority for recovering replicas, and more warm-up of the leader's code.
In the logs that were read, a cold member took 30 to 70 ms from its vote to the active view.

Larger machines are unaffected. On one 8-core machine at 100,000 requests/s, alternating the builds, the median longest
delay was 50 ms before and after for a killed leader (nine runs each), and 90 and 92 ms for a paused one (three each).

## Four runs on 100 machines

27 partitions find a slower machine than eight do. Each run checked 9,030,000 answers, and none was wrong.
[Fault runs](fault-runs.md#100-machines) has the last run's schedule. The first run's was up to 14 s tighter, and the second
destroyed no machine.

| Run | Event | Delay, ms | Refused | Change |
|--:|---|--:|--:|---|
| 1 | A fault at a fixed time hit a partition whose previous machine needed 28 s to restart, so it had no majority | 15,786 | About 17,400 | Longer gaps in the schedule |
| 1 | At a partition's first refill, a reply replica was silent for over 500 ms | 1,009 | A few | The table is stored at normal priority, and repeated every 200 ms instead of 20 |
| 2 | One of two survivors lost 20 to 57% of its time to its host, and paused for over 500 ms | 2,049 | 67 | None: it is a second faulty machine |
| 2 | A machine that was 8% idle as a follower became the leader. It applied entries 330 ms after its follower | 1,281 | 0 | C1 at normal priority, and up to 256 datagrams per cycle. Not measured one by one |
| 3 | The first refill again, in two of 13 partitions | 952 | 3 | See below |
| 4 | A spare with five nodes was saturated, and the next fault came before three of them had caught up | 12,509 | 50,238 | None |

The starved writer was a wrong guess, or not the whole cause. A node whose table was older than a gateway's asked that
gateway for it, although gateways never answer. Each such request derived two keys, so a reply replica that was a moment
late derived 200 in its interpreter. The first replies after a start derived keys in the same way. Nodes no longer ask
gateways, and derive all gateways' keys when they start. In run 4 no refill made a partition unavailable.

A node's first checkpoint links dozens of lambdas, which delayed requests by 100 ms even on a fast idle core. The class data
archive's training now includes checkpoints. That was not measured alone.

## Two runs of the final build

Both runs of `ee9b044` were planned before either started, and neither was repeated. They used new VMs and run 4's
schedule, which was reconstructed from that run's logs to within about 2 s. Run 6 had 21 spares for 13 lost machines,
which is the ratio of the first run on 1,000 machines. It is the easier set-up, and could not have cleared a failure of run 5.

| Run | Spares | Most nodes on a spare | Slowest refill after its move, s | Highest mean steal time | Longest delay, ms | Refused |
|--:|--:|--:|--:|--:|--:|--:|
| 4 | 13 | 5 | 57 | 29% | 12,509 | 50,238 |
| 5 | 13 | 4 | 20 | 18% | 856 | 0 |
| 6 | 21 | 3 | 11 | 16% | 569 | 0 |

All 9,030,000 answers of each run were right, and no sequencer logged its partition as unavailable in runs 5 and 6.

Run 5 does not show that run 4's failure is fixed, because no change addressed it. These VMs had less steal time, no spare
got a fifth node, and all refills had ended about 20 s before the last fault.

Run 5's longest delay came at second 169, when no machine was failed. It coincides with a view change in partition 22,
whose followers found the running leader silent. That machine had 18% steal time and was 14% idle. All 12 nodes had caught
up. The load's records name no partition, so that attribution rests on the time alone. No other second exceeded 451 ms.

## Open

- In run 4, the saturated spare's nodes caught up only when their partitions had stopped. Nothing slows a partition down, or moves a
  slot again, for a new occupant that cannot keep up.
- On the slowest machines a restarted sequencer's handshake took 11 s, probably behind the backlog in its socket.
- Under general loss, nodes are still ejected for loss just after a peer's readmission, about 100 times in run 1.
