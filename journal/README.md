# Journal

Each file records one decision, with the options tried and their numbers. A later file can supersede an earlier one; [the docs](../docs/architecture.md) describe the product.

- [A batch always fits one datagram](batch-per-datagram.md)
- [A core for each node of a small server](own-core.md)
- [A leader that is slow but alive](slow-leader.md)
- [A sequencer that is reverted together with its proof](reverted-sequencer.md)
- [Aeron Cluster as the peer](aeron-peer.md)
- [Assumed days and unchecked report fields](assumed-days.md)
- [Assumptions about Linux, the JDK and QuickFIX/J](platform-assumptions.md)
- [Authenticating datagrams](datagram-authentication.md)
- [Batching and overload](overload.md)
- [Blocking, spinning and scheduler hints](idle-strategy.md)
- [Charging file reads to their session](read-charging.md)
- [Clients, undated requests and the record format](request-identity.md)
- [Compilation and start-up in a restart](restart-compilation.md)
- [Compression between machines](compression.md)
- [Do the regression tests detect the faults of `4346c72`?](regression-tests.md)
- [End-to-end latency: roofline, attempts and what remains](latency.md)
- [FIX and HTTP front ends](front-ends.md)
- [Failover on one-core machines](one-core-failover.md)
- [Failure detection](failure-detection.md)
- [Failures that other replicated logs shipped](known-failures-consensus.md)
- [Failures that other systems shipped: sessions and lossy receivers](known-failures-sessions.md)
- [Failures that other systems shipped: the replica runtime](known-failures-replica.md)
- [Fault runs of earlier builds](fault-runs.md)
- [Fault scenarios on real processes](fault-scenarios.md)
- [Finding and closing open orders](open-orders.md)
- [Fuzzing](fuzzing.md)
- [Gateway traffic: requests and replies](reply-path.md)
- [How background writers share the disk with the log](background-sync-interval.md)
- [How the log is written](log-storage.md)
- [Incremental snapshots of the risk tables](incremental-snapshots.md)
- [JVM options and warm-up](jvm-options.md)
- [Keeping heap commits off the polling threads](heap-commits.md)
- [Keeping tools from harming a live cluster](live-cluster-guards.md)
- [Limits that follow the memory](memory-limits.md)
- [Memory and latency over a long run, and idle memory](soak.md)
- [Module layout](module-layout.md)
- [Monitor, audit and log archive](operator-tools.md)
- [Naming the cause of a slow second](long-cycles.md)
- [Nodes on one or two cores](small-nodes.md)
- [One datagram for all sessions of a thread](shared-datagrams.md)
- [One sequencer group, not one per stage](one-sequencer-group.md)
- [One tuning profile](tuning-profiles.md)
- [Overlapping the phases of a rejoin](rejoin-overlap.md)
- [Performance of `4346c72`](performance-4346c72.md)
- [Pinning threads on 8 cores](core-pinning.md)
- [Placement, host names and the host file](placement.md)
- [Planted bugs](planted-bugs.md)
- [Recovery of stage replicas](replica-recovery.md)
- [Removing the stalls of log writes](disk-stalls.md)
- [Replicas take turns at background work](background-turns.md)
- [Runs on 32 cores](performance-runs.md)
- [SBE codecs on our own buffer class](codecs.md)
- [Scaling out: datagrams, skew and the slowest leader](scale-out.md)
- [Slot replacement](slot-replacement.md)
- [Starting, finding and stopping processes](process-management.md)
- [The FIX engine](fix-engine.md)
- [The audit record and the feed](audit-record.md)
- [The baseline](baseline.md)
- [The cost of a datagram](datagram-cost.md)
- [The cost of a request in the stages](stage-costs.md)
- [The data path on three small servers](data-path.md)
- [The deterministic simulator](simulator.md)
- [The gateway library](gateway-library.md)
- [The independent check](independent-check.md)
- [The link between groups](link-protocol.md)
- [The live path of the feed](live-feed.md)
- [The load generator and the checker](load-generator.md)
- [The pace of the rounds](round-pacing.md)
- [The protocol of the replicated log](log-protocol.md)
- [The redesigned data path on 2-core VMs](two-core-capacity.md)
- [The request index](request-index.md)
- [The restart of a sequencer](sequencer-restart.md)
- [The risk stage's tables](risk-tables.md)
- [The strict schedule on 100 machines](fleet-failover.md)
- [The time of a restart under load](restart-time.md)
- [Tracing the slow seconds](slow-seconds.md)
- [Trading days and clocks](trading-days.md)
- [Traffic like a real day](realistic-traffic.md)
- [Warming up on a private pipeline](warm-up.md)
- [What a backup holds](backup.md)
