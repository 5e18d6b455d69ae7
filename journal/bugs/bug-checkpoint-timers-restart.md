# Frequent changes of leader prevented every checkpoint

**Found by** the simulator, in seed 1257. The leader changed every 1 to 6 s, no checkpoint became stable for 39 s, and a replica that needed one never rejoined.

**Cause.** Each new leader started the 10 s interval, and the 8 s timeout of a pending checkpoint, from zero.

**Fix.** Every sequencer measures the age of its newest checkpoint, and a new leader continues from that.

**Cost.** A new leader supersedes a checkpoint that has been pending for 8 s at once, also if it is merely slow.

**Test.** `RegressionScenarioTest.changesOfLeaderDoNotRestartTheCheckpointTimers`.
