# Nodes that received large packets were not ejected

**Symptom.** On three emulated servers at 400,000 requests/s, a follower's risk replica or sequencer that lost 1% of its inbound packets stayed
admitted. Lossy nodes on the leader's machine were readmitted while still lossy. The simulator showed neither.

**Cause.** The receiver counted every fragment of a packet as received, and a missing packet as one loss. That gives the network's rate if fragments
are lost independently, as in the simulator. With segmentation offload a packet crosses a virtual switch as one unit, and a drop takes all of it. The
deferred copies for a risk replica have over ten fragments, so 1% loss was measured as 0.1%, below the tolerated 0.3%. The same inflation let a run
of "1,000 datagrams" without a loss, which clears the evidence, complete after some 70 packets.

| Option | Result |
|---|---|
| Lower the tolerated rate | Not built: links with small packets would eject healthy nodes |
| Decide from probes alone, in counters of their own | Not built: it needs new report fields, and discards the stream's samples |
| Count a partly received packet as a fraction of a loss | Not built: exact for both kinds of loss, but has fewer whole samples |
| **Count packets on both sides** | Chosen. A lost fragment costs the whole packet anyway |

`benchmarks/run-loss 3 4` has 20 faults: each role and a whole machine, inbound and outbound, on a follower's and on the leader's machine. One run each,
with other work on the machine, which also caused ejections for lag in the first run.

| | Faults in which a lossy node was not ejected within 2 s | Readmitted while lossy | Healthy nodes ejected for loss | Time to ejection |
|---|--:|--:|--:|---|
| Fragments | 11 | 6 | 0 | 0.28 s to never |
| Packets | 0 | 0 | 0 | 0.31 to 1.01 s |

**Cost.** Where fragments are lost independently, a link with large packets now shows several times the network's rate. So a node that loses 0.1% of
its datagrams can be ejected at peak load, and such general loss counts as background loss, under which one node's 1% takes longer to find.
