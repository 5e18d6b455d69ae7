# Packet loss ejected the wrong nodes, or none

Found by a review of the journal and the code (a model). `PacketLossSimulationTest` had also missed its bound of 3 s once.

| Symptom | Cause | Fix | Failures in seeds 1 to 20: before, after |
|---|---|---|--:|
| A lossy node stayed admitted beside an ejected or recovering peer | `MembershipPolicy` required two active peers, although an ejection changes no quorum | One active peer suffices, unless the other has failed | 20, 0 |
| A leader with outbound loss stayed beside a machine with inbound loss | That machine explained one of its two links, and one link proves nothing | A node is also lossy if it loses with both other slots, and one of those loses nothing with the other | 20, 0 |
| With two lossy senders, the clean member did not lead within 3 s | A receiver's sum for the first sender froze once that sender was found. The second sender then completed the evidence against the clean receiver | Explained traffic lets the sum decay, and the next row applies | 1, 0 |
| General loss ejected a healthy node | Its peers' sums were low by chance, or after a restart | No node becomes lossy while the other two slots lose above the tolerated rate in both directions | 1, 0 |
| An idle cluster took over 8 s to readmit a machine | One node at a time was probed, also during its probation, which began only when the evidence had decayed | All are probed at once, and the probation counts from the last loss | 20, 0 |

Wrong guess: the sums between slots could be cleared by a run of 1,000 datagrams, like a node's. They see several times the traffic, so a
pause of 200 ms in the loss cleared them, and left the nodes' evidence.

**Cost.** Two nodes of a group can be ejected for loss, and requests then wait for the faster one, with its smaller repair budget. Each
ejected node exchanges 160 probes a second with each sequencer.

## The start of general loss

With those rules, 64 of 6,000 modelled periods with 0.6% general loss and a restart still made a healthy node lossy. The old rules did so in 103 of 600 half periods.
The 49 that were inspected all fell into the first 1.2 s:

- The control traffic's sums had not grown yet. Five losses within 2,250 datagrams now count as general loss too (`RecentLosses`).
- After a short pause, the control traffic looked clean while a node still had the previous period's sums. Those are now discarded when it becomes clean.

That leaves 3 of 6,000. The cost: beside 0.2% general loss, a node with 1% took over 0.96 s to find in 21 of 1,000 trials, instead of 12.

## What remains

No detector avoids that entirely. General loss produces, with a small probability, exactly the losses that one faulty node produces in its first
second, and that node must be ejected. Better rules could only lower the rate. `toleratesEveryPeriodOfGeneralLoss` is expected to fail.

Two of three machines that lose in both directions leave no clean link, and count as general loss.

**A regression of the fix.** An independent review (a model) found that two lossy nodes stayed ejected when the third
began to catch up, which left no active node. One is now recalled:
`MembershipPolicyTest.recallsOneOfTwoLossyNodesIfTheThirdIsCatchingUp`. A lossy leader is also ejected if its only active
peer is lossy, which costs a change of view.

**On real processes,** an independent tester (a model) saw a healthy reply replica ejected for 1.1 s in one of 13 periods of general 1% loss, on an
overloaded machine. No request was refused. A possible cause is that the gateways' losses count against reply replicas, but not as general loss.
