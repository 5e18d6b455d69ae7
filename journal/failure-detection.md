# Failure detection

## Attributing 1% loss

A lossy sender shows up in the counters of all its receivers, and a lossy receiver in the counters of all its senders. Exactly one
node has to be ejected within a second. The first three options were rejected by counterexample, before any was built.

| Option | Counterexample |
|---|---|
| Eject a node whose total loss exceeds a threshold | A sender with 1% loss gives each receiver 0.33%, and a follower gets over half of its traffic from the leader. |
| Eject a node with two lossy links | A lossy machine holds four nodes, and each reports to every sequencer. Healthy sequencers would have four lossy links. |
| Require that most of a node's links are lossy | Links that carry only heartbeats lose one datagram in 10 s, so they look clean. |
| **One CUSUM per node, direction and peer slot; ignore the worst slot** | Chosen. One faulty peer, link or machine affects one slot only. |

Each sum grows by the losses above 0.3%, and a sample counts at most one loss, so one socket overflow cannot eject. The threshold is
4 excess losses, after subtracting twice the evidence against the group's best node. It falls to 0.25 once the node counts as lossy.

Reply replicas send only 600 reports a second to other nodes: about 3 excess losses a second outside the worst slot, which is too
slow. So gateways send their counters too, spread over the slots by ID.

Wrong guess: the first version took one sample per 5 ms report. The transport classifies losses every 30 ms to exclude reordering, so
five of six samples would have been clean, and the sixth capped at one loss. Above about 11,000 datagrams a second the decay would have
exceeded the growth, and 1% loss would never have been found. Samples are now at least 30 ms apart.

Second wrong guess: one loss per link and sample seemed enough to tolerate a burst. But a sequencer has up to four links per slot, and
on real processes one socket overflow, in the first second of load, ejected it in two of three runs. The cap now applies per slot.

Third wrong guess: a loaded link carries thousands of datagrams a second. On a saturated 8-core machine it carried about 550, so a
second has five losses per link. Time to ejection in the ten `chaos --scenario loss` cases, one run each:

| Rule | Requests/s | Range | Over 1 s |
|---|--:|--:|--:|
| Threshold 5 | 400,000 | 573 to 1,759 ms | 5 |
| Threshold 4, or 2 if both peers have had 5,000 datagrams without a loss | 200,000 | 165 to 909 ms | 0 |
| The same | 400,000 | 195 to 924 ms | 0 |

A sample that looks like a socket overflow (at least 4 losses and 10%) counts 0.3. The detection is statistical, so the 1 s is not a bound.

Probation by time alone readmits a lossy node on an idle cluster: 60 datagrams pass without loss with a probability of 55%. The sums
therefore decay per datagram, not per second.

## Silence

No request waits for the slowest replica, so fast ejection gains no latency, and the timeout is a generous 500 ms. It adapts to the
median of the nodes' peak report intervals. Adapting per node would let a node that pauses often raise its own timeout.
Availability keeps the fixed 500 ms, because requests must be refused within a second.

## Digests

Comparing outputs within a group ejects the correct replica when the other two consumed a wrong copy. The comparison therefore runs
from upstream to downstream. Only the origin is ejected; its consumers are rebuilt.

The ejection cause stays set during probation, so it cannot be the order to rebuild. Each loaded state has a random nonce instead,
and the sequencers announce the nonce to discard, which is idempotent under delay and duplication.

## Deviations from the starting design

- Flow control follows the second-fastest replica with valid state, ejected or not. Excluding an ejected replica would make the
  window follow the slower of the other two, which is never faster.

## A recovery looked like a fault

On a link of 400 Mbit/s, a machine that was paused for 5 s needed 17 s until all its nodes were active, and much of that was probation.
A paused node kept its "caught up" flag, so it was readmitted 250 ms after it resumed, and ejected again for lag 200 ms later. Its repair
traffic also congested its link, which ejected its neighbours for inbound loss. Each such ejection doubled the next probation, as did
each ordinary outage. Now:

- Silence resets the lag measurement, and the cause stays `silence` until the node has caught up.
- Losses do not count while a node of the same slot recovers. The price is that a node which never finishes its recovery hides the
  loss of three others.
- Only ejections for loss, lag or a wrong digest lengthen the probation.

## Socket overflows

The burst weight was a guess at which losses were overflows, and with 208 KiB buffers it guessed wrong often enough to eject nodes. The
kernel counts them exactly (`SO_MEMINFO`), so `OverflowFilter` subtracts that count. Ignoring all losses near an overflow would be
simpler, but frequent overflows would then hide a faulty link. With receive offload one counted drop can be several datagrams, so the
burst weight stays.

## Probing a suspect

Each speed-up that saves datagrams slows the loss detector. A follower is the worst case: without its worst slot, the leader's, only the
other follower's marks remain. A Monte Carlo model of the sums, 500 trials per cell, gave these shares of detections over 1 s:

| Datagrams/s in the three slots | Stream only | Plus 1,600 probes/s per sequencer | Plus 3,200, and two losses per sample |
|---|--:|--:|--:|
| 1,150, 800, 150 (a follower) | 5.2% | 0.2% | 0% |
| 700, 500, 150 (a follower, saturated) | 13.8% | 0.6% | 0% |
| 550, 550, 550 (a replica, saturated) | 4.0% | 0% | 0% |

The middle column was built. The last would let one burst count twice. Permanent probes would cost what the speed work saved, so they
start at the first loss, and leave in one segmented send per heartbeat. They also make an innocent node's sum decay sooner.

## The rest of a lossy machine

A reply replica sends so little that its first loss, which starts the probes, can take seconds. So for 1 s after an ejection for loss, the other two sequencers
also probe the remaining nodes of that slot in turn. In the simulator at 300 requests/s, all four nodes were ejected after 2.1 s on average instead of 2.9. The longest
wait for the next ejection was 1.6 s in 200 seeds, against 3.2 s in 60.

## Losses that were reported 13 s late

Two loss scenarios of the system tests ejected a second, healthy node. The first guesses were reordering on a busy loopback interface
and socket overflows. But both nodes had been the target of an earlier scenario on the same cluster.

A gap is classified only by later datagrams of its stream, and probes stop when the suspect is ejected. So the losses of the last 30 to
60 ms stayed unclassified until the node was probed again, which one loss of any peer can cause. With the age of each loss logged, the
failure recurred in the 14th scenario on a contended machine: the ejection followed eight losses that were 13.1 s old.

The detector now discards the unclassified gaps of a stream that was idle for 750 ms. Classifying by a timer would not have been enough,
because the loss of a stream's last datagrams leaves no gap. The simulator had missed the defect, because it checked the attribution
only for a cluster's first fault. With 20 consecutive faults in each of 8 seeds, at 600 requests/s:

| | Faults that ejected a second node | Mean time to ejection |
|---|--:|--:|
| Before | 5 of 160 | 415 ms |
| Idle streams discard their gaps | 0 | 393 ms |
| Also the next section's changes | 0 | 394 ms |

At 5,000 requests/s, 40 consecutive faults did not reproduce it.

## Loss on all machines

With 1% loss on 1,000 machines, ejections peaked when the loss began and when it ended. The comparison with the group's best node had
four defects:

| When | Defect | Change |
|---|---|---|
| The loss begins | Probes multiply the samples of one node, so its sum outgrows those of its equally lossy peers | No probes, and a threshold of 6, while the links between the other two slots lose datagrams both ways |
| A node restarts | It has no evidence, so its peers look lossy, and the leadership moves to the cold JVM | Under that condition, compare with the worse peer |
| The loss ends | The sums are cleared at different times | Only a new loss makes a node lossy |
| Any time | A run of 1,000 datagrams without loss cleared a sum by chance: local datagrams counted, and so did a repair burst whose losses came with the next sample | A run excludes the node's own slot, and takes at most 100 datagrams per sample |

Nodes ejected for loss in 8 simulated seeds, with 1% loss between three machines at 1,500 requests/s. The first three changes were
measured only together.

| | First 4 s | Crash and restart of a machine | After the end | Probe rounds per seed |
|---|--:|--:|--:|--:|
| Before | 26 | 34 | 5 | 340 |
| First three changes | 0 | 14 | 1 | 60 |
| All four | 0 | 0 | 0 | 71 |

In those runs a link between two slots counted as clean after 1,000 datagrams without a loss. At 0.2% loss that happens by chance 13% of
the time, and a unit test then found a healthy node lossy. It now takes 3,000.

With one machine down there is no traffic between "the other two slots", and a simulated run still passed the view to a restarted
member. So a node is also compared with its worse peer while one of them has fewer than 3,000 datagrams of history, and not at all
while only the node itself has that history.

## A lossy leader beside an ejected member

Loss never ejects a group's second node, and only an ejection made a lossy leader give up its view. On separate machines this refused
30,662 requests. Readmitting the first member in order to eject the leader was rejected: the next view could then go to that member.
`HandoverPolicy` abdicates without a membership change, and the view change prefers the admitted peer.

In the simulator the first machine keeps losing 1% of its outbound datagrams. With the policy alone, the clean member led within 3 s in
10 of 12 seeds. With the first three changes of the previous section it did in all 12, after 540 to 720 ms.

If the first machine loses inbound datagrams, it explains the leader's losses towards it. The leader's remaining losses are then on one
link, which is never attributed to a node.

## One full disk

At first any node with low disk space refused orders, to keep that disk from filling. It was the only fault of one machine that refused
anything. Now a low disk refuses only when a majority depends on it. The price: that disk can fill completely, and if a peer then fails
too, no reserve is left for cancels.

## The design at that time

### Ejection

| Cause | Condition | What to check |
|---|---|---|
| `silence` | No sequencer has received a report for the ejection timeout. A node that has never reported gets 5 s. | The process and its machine |
| `lag` | The node applies a batch later than both peers, by more than the ejection timeout. | CPU, memory and disk of that node |
| `digest_mismatch` | It consumed the correct input, and both peers computed another output. It discards its state and rejoins. | Its hardware and its build |
| `inbound_loss`, `outbound_loss` | It keeps losing over 0.3% of the datagrams from, or to, several peers. | Its network interface and cable |

The ejection timeout is 500 ms. It rises to at most 2 s while most nodes' reports arrive late, as on an overloaded machine. A pause of
the sequencer itself does not count as silence of the others.

An ejected replica still receives and applies the stream, but gets a smaller retransmission budget. An ejected sequencer still stores
and emits the log, but does not lead while the other two run. Nobody waits for a group's slowest node, ejected or not.

Loss and lag eject a node only while both of its peers are admitted and live. A single lossy link or gateway ejects nobody, and a
lossy sender does not get its receivers ejected. A lossy leader that cannot be ejected gives up its view if both peers are live,
and one is admitted and without a fault.

Loss in the whole network ejects nobody. While the links between the other two slots lose datagrams in both directions, a node is
ejected only if it is clearly worse than both of its peers, and it is not probed. A peer that is down or has just recovered never
counts as the better one.

Loss is measured on the existing traffic. After a first loss, each sequencer also
exchanges up to 1,600 small probes a second with the suspected node, for one second, and 160 a second after that. Probes also show an idle
cluster that a loss has ended. A node is not probed while one of its peers is down or recovering.

Losses do not count against a node while it, or another node in the same slot, is loading or catching up:
the transfers of a recovery can congest their machine's link. On Linux, datagrams that a node's full socket buffer dropped do not count either.
Nor do losses that a link reveals after it was idle for over 750 ms.

### Loss measurement

A receiver counts a missing `counter` as one lost datagram 30 to 60 ms after a higher one arrived, so reordering
is not counted. Nor is a gap of more than 32, which is an outage, or a datagram that the full socket buffer dropped.
These counts find a lossy node even when the other replicas' copies hide every loss.

### Readmission

An ejected node is readmitted after a probation during which it is caught up and shows no fault: 250 ms after silence, and 1 s otherwise.
Each further ejection within 30 s of a readmission doubles the latter, up to 8 s. Ejections for silence do not count, and a
returning node keeps that cause until it has caught up.

If another node of the group fails, an ejected node that is caught up is readmitted at once, unless its state has diverged.
