# A rewind just after an upgrade changed decisions

**Found by** an independent tester (a model). Seconds after an upgrade from `4346c72`, two risk replicas lost their disks while the third was paused. The
leader rewound to the older checkpoint, and an accepted withdrawal became `insufficient_funds`.

**Cause.** An order in a snapshot of format 2 has only a value, but the same order replayed from the log has a quantity and a price. Fills then release
other amounts. So two checkpoints of that release are not equivalent starting points.

**Fix.** That release logged no `OpenOrderLimit`. The first such record now blocks the fallback checkpoint until a later checkpoint is stable. The leader logs it only
once the stages have loaded a checkpoint, so an upgrade can still start from the older one.

Making both states equal was considered: it discards the fields of replayed orders, and changes how logs of `5851d0f4` replay. Replacing the fallback in
the state was too, but an older log may have a rewind to it.

**Cost.** For about 10 s after that upgrade, a stage that loses the stable checkpoint on all three replicas waits for one of them, or needs a backup.

**Tests.** `RewindPolicyTest`, `OpenOrderLimitPolicyTest`.
