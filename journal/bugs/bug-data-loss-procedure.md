# The procedure for two faulty logs left the partition unavailable

Found by an independent tester (a model).

**Trigger.** One sequencer misses two stable checkpoints, and the logs of both others are then destroyed. After the manual's procedure the sequencers
start, but no replica can load a checkpoint.

**Cause.** The replicas keep the last two stable checkpoints, which lie in the lost part of the log. The intact log names two older ones.

**Fix.** Every sequencer already announces its stable and fallback checkpoints to the replicas, which now keep the last pair of each. A restarted
replica keeps its two oldest checkpoints until all three have announced theirs.

A tool that starts a new log at the replicas' checkpoint would lose less, but needs the sequencers' state at that entry. Only the destroyed `log-base`
files hold it.

**Cost.** While a sequencer is absent, replicas keep up to one more copy of their state, which a close does not free. They delete it below twice
`min_free_disk_mib`, because refusing orders after one fault is worse than needing a backup after three.

**Tests.** `RecoveryProcedureTest.continuesWithAnIntactLogThatLacksTwoCheckpoints`, `CheckpointRetentionTest`.
