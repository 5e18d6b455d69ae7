# Journal

Each design entry records one decision: the problem, the options with their numbers, and what failed. An entry describes
the code of its time, and [the manual](../README.md#documentation) describes the product. [Measurements](#measurements)
and [bugs](bugs/README.md) follow the decisions.

## Design decisions

### Structure

- [One sequencer group, not one per stage](one-sequencer-group.md)
- [Module layout](module-layout.md)
- [SBE codecs on our own buffer class](codecs.md)
- [One layout for all requests](request-records.md)
- [Account names and six decimals in one `long`](names-and-fractions.md)
- [Assumptions about Linux, the JDK and QuickFIX/J](platform-assumptions.md)
- [Starting, finding and stopping processes](process-management.md)
- [Placement, host names and the host file](placement.md)

### Request identity and dates

- [A request's key is a function of its bytes](request-identity-by-date.md)
- [Dates from logged boundaries](dates.md)
- [Checking the identity rule](checkers-identity-rule.md)
- [The request index](request-index.md)
- [Charging file reads to their session](read-charging.md)
- [Clients, undated requests and the record format](request-identity.md)
- [Trading days and clocks](trading-days.md)
- [Assumed days and unchecked report fields](assumed-days.md)

### Trading rules and the stages

- [A broker's rules in the risk stage](broker-rules.md)
- [The model of the trading rules](trading-model.md)
- [Finding and closing open orders](open-orders.md)
- [Open orders on the new identity rule](order-expiry.md)
- [Lists of open orders read ranges concurrently](order-lists.md)
- [The order stage, a batch at a time](order-stage-batches.md)
- [The risk and reply stages, a batch at a time](risk-stage-batches.md)
- [The risk stage: misses in one loop, and one path for all orders](risk-stage-loads.md)
- [The risk stage's tables](risk-tables.md)
- [The risk tables outside the Java heap](off-heap-tables.md)
- [The cost of a request in the stages](stage-costs.md)
- [Huge pages and inlining in the stages](huge-pages.md)
- [A broker's state in one partition](large-state.md)
- [Limits that follow the memory](memory-limits.md)

### The replicated log

- [The protocol of the replicated log](log-protocol.md)
- [How the log is written](log-storage.md)
- [Running the stages during the log write](speculation.md)
- [The pace of the rounds](round-pacing.md)
- [Removing the stalls of log writes](disk-stalls.md)
- [How background writers share the disk with the log](background-sync-interval.md)
- [The restart of a sequencer](sequencer-restart.md)
- [A sequencer that is reverted together with its proof](reverted-sequencer.md)

### Network and security

- [The link between groups](link-protocol.md)
- [The data path on three small servers](data-path.md)
- [The highest rate of one partition](highest-rate.md)
- [A batch always fits one datagram](batch-per-datagram.md)
- [The cost of a datagram](datagram-cost.md)
- [One datagram for all sessions of a thread](shared-datagrams.md)
- [Gateway traffic: requests and replies](reply-path.md)
- [Fewer datagrams for many gateways and partitions](reply-merging.md)
- [Compression between machines](compression.md)
- [Authenticating datagrams](datagram-authentication.md)
- [Encrypting all traffic](encryption.md)
- [Revoking and rotating keys](key-management.md)

### Failures and overload

- [Failure detection](failure-detection.md)
- [A leader that is slow but alive](slow-leader.md)
- [Failover on one-core machines](one-core-failover.md)
- [Slot replacement](slot-replacement.md)
- [Admission under overload](admission.md)
- [Batching and overload](overload.md)
- [Failures that other replicated logs shipped](known-failures-consensus.md)
- [Failures that other systems shipped: the replica runtime](known-failures-replica.md)
- [Failures that other systems shipped: sessions and lossy receivers](known-failures-sessions.md)

### Snapshots and restarts

- [Recovery of stage replicas](replica-recovery.md)
- [Incremental snapshots of the risk tables](incremental-snapshots.md)
- [Replicas take turns at background work](background-turns.md)
- [Overlapping the phases of a rejoin](rejoin-overlap.md)
- [A rejoin at peak load, with a late day's state](rejoin-at-peak.md)
- [The time of a restart under load](restart-time.md)
- [Compilation and start-up in a restart](restart-compilation.md)

### Cores, memory and the JVM

- [One tuning profile](tuning-profiles.md)
- [A core for each node of a small server](own-core.md)
- [Pinning threads on 8 cores](core-pinning.md)
- [Blocking, spinning and scheduler hints](idle-strategy.md)
- [Nodes on one or two cores](small-nodes.md)
- [The fixed cost of a node and of a round](fixed-costs.md)
- [JVM options and warm-up](jvm-options.md)
- [Keeping heap commits off the polling threads](heap-commits.md)
- [Warming up on a private pipeline](warm-up.md)
- [Naming the cause of a slow second](long-cycles.md)
- [Tracing the slow seconds](slow-seconds.md)

### Clients, FIX and HTTP

- [The gateway library](gateway-library.md)
- [One process with a gateway ID always survives](gateway-epoch.md)
- [The library's cost per request](library-cost.md)
- [FIX and HTTP front ends](front-ends.md)
- [The FIX engine](fix-engine.md)
- [The FIX order layer under the identity rule](fix-order-layer.md)
- [Storing FIX sessions](fix-session-store.md)
- [The HTTP server](http-server.md)
- [Gateways project their clients' orders from a filtered feed](order-reports.md)
- [A broker's requests through FIX, HTTP, the audit and the router](broker-interfaces.md)
- [The gateway's capacity](gateway-capacity.md)
- [Bounding the gateway's memory](gateway-overload.md)

### Audit, feed and tools

- [The audit record and the feed](audit-record.md)
- [The audit writer at 5,000,000 requests/s](audit-writer.md)
- [The live path of the feed](live-feed.md)
- [What a backup holds](backup.md)
- [Large request files and exports](bulk-files.md)
- [Monitor, audit and log archive](operator-tools.md)
- [Keeping tools from harming a live cluster](live-cluster-guards.md)

### Splits, standby sites and upgrades

- [A split clones a partition, and both logs fork at one record](split.md)
- [Clients follow a split one edge at a time](split-routing.md)
- [The risk stage after a split](split-sweep.md)
- [Scaling out: datagrams, skew and the slowest leader](scale-out.md)
- [A standby site is a whole partition that copies the log](standby-learners.md)
- [Copying the log over a long, lossy link](standby-link.md)
- [Versions, and upgrades without a stop](versions.md)
- [Opening the data of 0.1.0 to 0.3.0](migration.md)

### Testing

- [The deterministic simulator](simulator.md)
- [The independent check](independent-check.md)
- [Fault scenarios on real processes](fault-scenarios.md)
- [Fuzzing](fuzzing.md)
- [Planted bugs](planted-bugs.md)
- [Do the regression tests detect the faults of `4346c72`?](regression-tests.md)
- [The load generator and the checker](load-generator.md)
- [Traffic like a real day](realistic-traffic.md)

## Measurements

- [Where the time goes in 0.4.0](where-the-time-goes.md)
- [The baselines](baseline.md)
- [Aeron Cluster as the peer](aeron-peer.md)
- [The fleet](fleet.md)
- [The main job on separate machines](separate-machines.md)
- [The strict schedule on 100 machines](fleet-failover.md)
- [The redesigned data path on 2-core VMs](two-core-capacity.md)
- [Fault runs of earlier builds](fault-runs.md)
- [Memory and latency over a long run, and idle memory](soak.md)
- [End-to-end latency: roofline, attempts and what remains](latency.md)
- [Runs on 32 cores](performance-runs.md)
- [Performance of `4346c72`](performance-4346c72.md)
- [Where the time went at `078302f7`](performance-078302f7.md)
- [Where the time went at `29cae89c`](performance-29cae89c.md)
- [Where the time went at `fe40129b`](performance-fe40129b.md)
