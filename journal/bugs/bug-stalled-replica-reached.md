# A leader took a stalled replica for a working one

Found by an independent tester (a model). The leader was cut off from one risk replica, and a second one reported but received
nothing. Two replicas worked, yet every request was refused.

**Cause.** Each replica that sent reports counted as reached, so the leader saw a majority and kept its view.

**Fix.** A replica that the leader sees empty, loading, catching up or stuck for 500 ms counts for no sequencer. Letting
each sequencer report its own set of working replicas was rejected: a peer's set is one report old, so the leader would
give up its view at every rewind.

**Cost.** Requests can be refused for the 500 ms that it takes to see the stall, and the change of leader then delays them as
a failover does.

**Test.** `ClusterMonitorTest.countsNoStalledReplicaAsReached`.
