# The procedure for two faulty logs can leave the partition unavailable

Found by an independent tester (a model). **It is not fixed.**

**Trigger.** One sequencer misses two stable checkpoints, and the logs of both others are then destroyed. After the manual's procedure the sequencers
start, but no replica can load a checkpoint.

**Cause.** The replicas keep the last two stable checkpoints, which lie in the lost part of the log. The intact log names two older ones.

**Options, neither of which was built.** The replicas could keep the last checkpoint of an absent sequencer, at the cost of disk space for as long as it is absent. Or a tool could start
a new log at the replicas' checkpoint, which would lose less, but needs the sequencers' state at that entry. Only the destroyed `log-base` files hold it.

**Test.** `RecoveryProcedureTest.continuesWithAnIntactLogThatLacksTwoCheckpoints`, which is expected to fail.
