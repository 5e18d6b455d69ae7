# A rewind just after an upgrade changed decisions

**Found by** an independent tester (a model). Seconds after an upgrade from `4346c72`, two risk replicas lost their disks while the third was paused. The
leader rewound to the older checkpoint, and an accepted withdrawal became `insufficient_funds`.

**Cause.** An order in a snapshot of format 2 has only a value, but the same order replayed from the log has a quantity and a price. Fills then release
other amounts. So two checkpoints of that release are not equivalent starting points.

**Fix.** That release logged no `OpenOrderLimit`. Once the stages have loaded a checkpoint, the leader logs the first such record and a new checkpoint.
It admits no request until that is stable. Before then no new decision depends on the starting point, and afterwards the fallback is the loaded checkpoint.

The first fix admitted requests at once, and blocked the fallback until the next stable checkpoint. For 10 s, a stage then needed that one checkpoint,
which weakened the promise about power losses. Making both states equal was considered: it discards the fields of replayed orders, and changes how logs
of `5851d0f4` replay.

The wait at first never ended where replicas reported no capacity, and so no limit was logged: in the warm-up, and in 5% of the simulator's seeds.
Every replica now reports one.

**Cost.** The first start after that upgrade refuses requests for one more checkpoint, which needs disk space on two nodes of every group.

**Tests.** `UpgradeTest.keepsDecisionsIfAStageLosesItsNewestCheckpointJustAfterTheUpgrade`, `RewindPolicyTest`, `OpenOrderLimitPolicyTest`.
