# Journal

Each file records one decision, with the options tried and their numbers. A later file can supersede an earlier one; [the docs](../docs/internals/architecture.md) describe the product.

- [A batch always fits one datagram](batch-per-datagram.md)
- [A broker's requests through FIX, HTTP, the audit and the router](broker-interfaces.md)
- [A broker's rules in the risk stage](broker-rules.md)
- [A broker's state in one partition](large-state.md)
- [A core for each node of a small server](own-core.md)
- [A leader that is slow but alive](slow-leader.md)
- [A rejoin at peak load, with a late day's state](rejoin-at-peak.md)
- [A request's key is a function of its bytes](request-identity-by-date.md)
- [A sequencer that is reverted together with its proof](reverted-sequencer.md)
- [A split clones a partition, and both logs fork at one record](split.md)
- [A standby site is a whole partition that copies the log](standby-learners.md)
- [Account names and six decimals in one `long`](names-and-fractions.md)
- [Admission under overload](admission.md)
- [Aeron Cluster as the peer](aeron-peer.md)
- [Assumed days and unchecked report fields](assumed-days.md)
- [Assumptions about Linux, the JDK and QuickFIX/J](platform-assumptions.md)
- [Authenticating datagrams](datagram-authentication.md)
- [Batching and overload](overload.md)
- [Blocking, spinning and scheduler hints](idle-strategy.md)
- [Bounding the gateway's memory](gateway-overload.md)
- [Charging file reads to their session](read-charging.md)
- [Checking the identity rule](checkers-identity-rule.md)
- [Clients follow a split one edge at a time](split-routing.md)
- [Clients, undated requests and the record format](request-identity.md)
- [Compilation and start-up in a restart](restart-compilation.md)
- [Compression between machines](compression.md)
- [Copying the log over a long, lossy link](standby-link.md)
- [Dates from logged boundaries](dates.md)
- [Do the regression tests detect the faults of `4346c72`?](regression-tests.md)
- [Encrypting all traffic](encryption.md)
- [End-to-end latency: roofline, attempts and what remains](latency.md)
- [FIX and HTTP front ends](front-ends.md)
- [Failover on one-core machines](one-core-failover.md)
- [Failure detection](failure-detection.md)
- [Failures that other replicated logs shipped](known-failures-consensus.md)
- [Failures that other systems shipped: sessions and lossy receivers](known-failures-sessions.md)
- [Failures that other systems shipped: the replica runtime](known-failures-replica.md)
- [Fault runs of earlier builds](fault-runs.md)
- [Fault scenarios on real processes](fault-scenarios.md)
- [Fewer datagrams for many gateways and partitions](reply-merging.md)
- [Finding and closing open orders](open-orders.md)
- [Fuzzing](fuzzing.md)
- [Gateway traffic: requests and replies](reply-path.md)
- [Gateways project their clients' orders from a filtered feed](order-reports.md)
- [How background writers share the disk with the log](background-sync-interval.md)
- [How the log is written](log-storage.md)
- [Huge pages and inlining in the stages](huge-pages.md)
- [Incremental snapshots of the risk tables](incremental-snapshots.md)
- [JVM options and warm-up](jvm-options.md)
- [Keeping heap commits off the polling threads](heap-commits.md)
- [Keeping tools from harming a live cluster](live-cluster-guards.md)
- [Large request files and exports](bulk-files.md)
- [Limits that follow the memory](memory-limits.md)
- [Lists of open orders read ranges concurrently](order-lists.md)
- [Memory and latency over a long run, and idle memory](soak.md)
- [Module layout](module-layout.md)
- [Monitor, audit and log archive](operator-tools.md)
- [Naming the cause of a slow second](long-cycles.md)
- [Nodes on one or two cores](small-nodes.md)
- [One datagram for all sessions of a thread](shared-datagrams.md)
- [One layout for all requests](request-records.md)
- [One process with a gateway ID always survives](gateway-epoch.md)
- [One sequencer group, not one per stage](one-sequencer-group.md)
- [One tuning profile](tuning-profiles.md)
- [Open orders on the new identity rule](order-expiry.md)
- [Opening the data of 0.1.0 to 0.3.0](migration.md)
- [Overlapping the phases of a rejoin](rejoin-overlap.md)
- [Performance of `4346c72`](performance-4346c72.md)
- [Pinning threads on 8 cores](core-pinning.md)
- [Placement, host names and the host file](placement.md)
- [Planted bugs](planted-bugs.md)
- [Recovery of stage replicas](replica-recovery.md)
- [Removing the stalls of log writes](disk-stalls.md)
- [Replicas take turns at background work](background-turns.md)
- [Revoking and rotating keys](key-management.md)
- [Running the stages during the log write](speculation.md)
- [Runs on 32 cores](performance-runs.md)
- [SBE codecs on our own buffer class](codecs.md)
- [Scaling out: datagrams, skew and the slowest leader](scale-out.md)
- [Slot replacement](slot-replacement.md)
- [Starting, finding and stopping processes](process-management.md)
- [Storing FIX sessions](fix-session-store.md)
- [The FIX engine](fix-engine.md)
- [The FIX order layer under the identity rule](fix-order-layer.md)
- [The HTTP server](http-server.md)
- [The audit record and the feed](audit-record.md)
- [The audit writer at 5,000,000 requests/s](audit-writer.md)
- [The baseline](baseline.md)
- [The cost of a datagram](datagram-cost.md)
- [The cost of a request in the stages](stage-costs.md)
- [The data path on three small servers](data-path.md)
- [The deterministic simulator](simulator.md)
- [The fixed cost of a node and of a round](fixed-costs.md)
- [The gateway library](gateway-library.md)
- [The gateway's capacity](gateway-capacity.md)
- [The independent check](independent-check.md)
- [The library's cost per request](library-cost.md)
- [The link between groups](link-protocol.md)
- [The live path of the feed](live-feed.md)
- [The load generator and the checker](load-generator.md)
- [The main job on separate machines](separate-machines.md)
- [The model of the trading rules](trading-model.md)
- [The order stage, a batch at a time](order-stage-batches.md)
- [The pace of the rounds](round-pacing.md)
- [The protocol of the replicated log](log-protocol.md)
- [The redesigned data path on 2-core VMs](two-core-capacity.md)
- [The request index](request-index.md)
- [The restart of a sequencer](sequencer-restart.md)
- [The risk and reply stages, a batch at a time](risk-stage-batches.md)
- [The risk stage after a split](split-sweep.md)
- [The risk stage's tables](risk-tables.md)
- [The risk stage: misses in one loop, and one path for all orders](risk-stage-loads.md)
- [The risk tables outside the Java heap](off-heap-tables.md)
- [The strict schedule on 100 machines](fleet-failover.md)
- [The time of a restart under load](restart-time.md)
- [Tracing the slow seconds](slow-seconds.md)
- [Trading days and clocks](trading-days.md)
- [Traffic like a real day](realistic-traffic.md)
- [Versions, and upgrades without a stop](versions.md)
- [Warming up on a private pipeline](warm-up.md)
- [What a backup holds](backup.md)
- [Where the time goes in 0.4.0](where-the-time-goes.md)
- [Where the time went at `078302f7`](performance-078302f7.md)
- [Where the time went at `29cae89c`](performance-29cae89c.md)

## Bugs

- [A FIX Logout behind a sequence gap dropped the queued requests](bugs/bug-fix-logout-behind-gap.md)
- [A FIX order was executed twice if its original arrived after the close](bugs/bug-fix-delayed-original.md)
- [A FIX order was rejected as `day_closed`, and then executed, after a late or corrected start](bugs/bug-fix-late-start.md)
- [A FIX order was rejected as `day_closed`, and then executed](bugs/bug-fix-unconfirmed-start.md)
- [A FIX request that had reached the cluster was reported as `refused`](bugs/bug-fix-refused-after-transmission.md)
- [A FIX resend from a clock that is ahead got another decision](bugs/bug-fix-resend-clock-ahead.md)
- [A FIX resend with a new time and no flag was executed twice](bugs/bug-fix-unmarked-resend.md)
- [A Logout dropped the reports of requests in flight](bugs/bug-fix-logout-drops-reports.md)
- [A Logout dropped the reports that a slow client had not read](bugs/bug-fix-logout-slow-reader.md)
- [A backup failed after more gateways were added](bugs/bug-backup-after-resize.md)
- [A callback stopped the whole client](bugs/bug-callback-blocks-client.md)
- [A captured TCP request between nodes was answered again](bugs/bug-replayed-bulk-request.md)
- [A captured feed request could be replayed without a key](bugs/bug-feed-replayed-request.md)
- [A changed schedule closed a second day within six hours](bugs/bug-changed-schedule-closes-twice.md)
- [A clock offset makes a sequencer's restart an outage while a machine is down](bugs/bug-clock-offset-blocks-restart.md)
- [A conflict of an older release is executed on a later day](bugs/bug-conflict-before-upgrade.md)
- [A copy of a cluster directory shared the original's proof](bugs/bug-shared-proof.md)
- [A damaged audit file counted as a copy](bugs/bug-audit-silent-damage.md)
- [A disk without inodes counted as failed](bugs/bug-inode-exhaustion.md)
- [A dropped day's requests were executed again, and its fills released today's orders](bugs/bug-dropped-days.md)
- [A failed disk with free space counted as healthy](bugs/bug-failed-disk.md)
- [A failed load of the risk tables leaked two workers](bugs/bug-table-worker-leak.md)
- [A fill of yesterday's order closed today's](bugs/bug-ambiguous-fill.md)
- [A fill released nothing, because an earlier fill had had its order's ID](bugs/bug-fill-id-hides-order.md)
- [A full audit record discarded rows of the two days](bugs/bug-audit-size-limit.md)
- [A full disk blocked moves and fences](bugs/bug-full-disk-slot-table.md)
- [A full temporary directory stopped all replicas of a stage](bugs/bug-late-zstd-load.md)
- [A gateway behind NAT, or with a new address, got no replies](bugs/bug-reply-address.md)
- [A gateway command that was started twice left no gateway](bugs/bug-gateway-started-twice.md)
- [A gateway kept a route that lost its requests](bugs/bug-lossy-route.md)
- [A gateway process that was fenced during a pause fenced the survivor](bugs/bug-fenced-gateway-fences-survivor.md)
- [A gateway that received no full datagram never got its replies](bugs/bug-gateway-drops-full-replies.md)
- [A gateway's old retries made it refuse its new orders and cancels](bugs/bug-old-retries-refuse-orders.md)
- [A host that no node can reach was accepted](bugs/bug-unreachable-host.md)
- [A killed resize left an empty key](bugs/bug-empty-key-file.md)
- [A killed restore blocked its repetition](bugs/bug-killed-restore.md)
- [A late sequencer kept the audit rows of a lost history](bugs/bug-audit-lost-history.md)
- [A leader that lost only full datagrams stopped the partition](bugs/bug-undeliverable-log.md)
- [A leader that received no full request datagram kept its view](bugs/bug-leader-drops-full-requests.md)
- [A leader took a stalled replica for a working one](bugs/bug-stalled-replica-reached.md)
- [A logout deleted the proof of a running sequencer](bugs/bug-deleted-proof.md)
- [A long day exhausted file descriptors and the manifest](bugs/bug-file-descriptors.md)
- [A lossy machine kept one of its nodes](bugs/bug-lossy-machine-probes.md)
- [A lossy node stayed active on a machine with several slots](bugs/bug-loss-on-mixed-machines.md)
- [A misspelt kill switch reported success](bugs/bug-misspelt-kill-switch.md)
- [A move could discard a stage's last intact checkpoint](bugs/bug-unverified-peers.md)
- [A new FIX order got a false `id_conflict`](bugs/bug-fix-conflict-with-closed-day.md)
- [A new cancel of an old order stayed pending for good](bugs/bug-fix-cancel-of-expired-order.md)
- [A new cluster stalled at peak load](bugs/bug-index-write-stalls.md)
- [A new schedule closed the open day](bugs/bug-new-schedule.md)
- [A ninth subscriber got no sequencer](bugs/bug-ninth-subscriber.md)
- [A paused gateway executed an order that another had rejected](bugs/bug-fix-rejected-order-executed.md)
- [A paused gateway used old permissions and an old cluster time](bugs/bug-fix-paused-gateway.md)
- [A repeated backup mixed two histories](bugs/bug-backup-mixes-histories.md)
- [A replaced gateway process fenced its successor](bugs/bug-gateway-fences-successor.md)
- [A replay made a replica wait 250 ms for its source](bugs/bug-replay-looks-saturated.md)
- [A replayed status request was answered](bugs/bug-replayed-client-datagram.md)
- [A replica never recovered from an unreadable or deleted file](bugs/bug-unreadable-files.md)
- [A rerun of `replay` was fenced by the session of its predecessor](bugs/bug-replay-rerun-fenced.md)
- [A resent FIX mass cancel was executed on another account](bugs/bug-fix-mass-cancel-other-account.md)
- [A resize added no funded accounts while a risk replica was down](bugs/bug-resize-absent-replica.md)
- [A restarted order replica waited for a checkpoint that never became stable](bugs/bug-order-replica-waits-for-checkpoint.md)
- [A restore brought a revoked client back](bugs/bug-backup-revives-client.md)
- [A restore left a gap after the archive](bugs/bug-restore-archive-gap.md)
- [A restore omitted rows that a lagging archive lacked](bugs/bug-restore-lagging-archive.md)
- [A restored backup of an older release skipped a scheduled close](bugs/bug-old-backup-skips-close.md)
- [A result handler that threw stalled its session](bugs/bug-throwing-handler.md)
- [A resumed node repeated GMAC nonces](bugs/bug-gmac-nonce.md)
- [A retry that dropped the sign of an assumed day was executed twice](bugs/bug-dropped-sign.md)
- [A returning sequencer deposed a healthy leader](bugs/bug-returning-member-deposes-leader.md)
- [A reused ClOrdID was pending for 0.5 s after a close, and a refusal overtook a burst](bugs/bug-fix-late-reuse-and-refusal-order.md)
- [A rewind just after an upgrade changed decisions](bugs/bug-upgrade-fallback.md)
- [A running witness replaced the evidence of a lost history](bugs/bug-superseded-witness-entry.md)
- [A saturated machine does not rejoin](bugs/bug-saturated-rejoin.md)
- [A schedule closed a second day after an upgrade](bugs/bug-upgrade-closes-twice.md)
- [A scheduled close just after an upgrade let a deposit execute twice](bugs/bug-close-before-first-session.md)
- [A short slowdown caused refusals below capacity](bugs/bug-refusals-in-slowdown.md)
- [A slow archive stopped refills, and never took a file](bugs/bug-slow-archive.md)
- [A slow leader stayed for a minute while requests were refused](bugs/bug-slow-leader-stays.md)
- [A stale sequencer directory made `audit --to` fail](bugs/bug-audit-stale-directory.md)
- [A subscriber resumed at a position of a lost history](bugs/bug-feed-lost-position.md)
- [A subscriber without a position could not start](bugs/bug-feed-oldest-position.md)
- [A waiting `replace` starved another](bugs/bug-concurrent-replace.md)
- [A witness that returned late was not compared](bugs/bug-late-witness.md)
- [A wrong clock closed the day](bugs/bug-clock-closes-day.md)
- [After a clock step, a FIX order was executed twice, or rejected although it was executed](bugs/bug-fix-clock-steps.md)
- [After a restore, `audit` exported the lost history from the archive](bugs/bug-archive-after-restore.md)
- [After adding gateways, no node could restart](bugs/bug-resize-gateways.md)
- [After one forgotten day, no fill without `order_day` released its order](bugs/bug-all-fills-late.md)
- [An `id_conflict` and an execution of one undated request](bugs/bug-conflict-across-close.md)
- [An order from before an upgrade could be cancelled after its complete fill](bugs/bug-filled-migrated-order.md)
- [An outdated machine erased a backup's confirmed client](bugs/bug-backup-outdated-client.md)
- [An undated retry was executed again after two closes](bugs/bug-old-retry.md)
- [Any log from before an upgrade excused a late audit record](bugs/bug-backup-pre-upgrade-gap.md)
- [Backups failed after two sequencers had moved](bugs/bug-backup-after-moves.md)
- [Both gateway processes exited if the newer one was silent in one partition](bugs/bug-silent-successor.md)
- [Cancels that named their own ID stopped all order replicas](bugs/bug-archive-key-skew.md)
- [Changes of leader prevented refills](bugs/bug-refill-delay-restarts.md)
- [Closing a client left futures incomplete](bugs/bug-close-overflows-stack.md)
- [Copying an unchanged client file logged its session out](bugs/bug-client-file-copy.md)
- [Dead addresses in a subnet blocked the sends to live nodes](bugs/bug-dead-neighbors.md)
- [Every node kept its warm-up's pipeline](bugs/bug-warm-up-leak.md)
- [FIX refusals waited for the timeout of earlier requests](bugs/bug-fix-refusal-withheld.md)
- [FIX refused requests of a healthy partition](bugs/bug-fix-refuses-healthy-partition.md)
- [FIX reported CumQty 0 for an order with fills](bugs/bug-fix-unstored-quantities.md)
- [FIX requests that waited near a close outlived their session, or missed their Heartbeat](bugs/bug-fix-ended-session.md)
- [Failing refills starved `replace`](bugs/bug-replace-starved-by-refills.md)
- [Four documented metrics were absent](bugs/bug-missing-metrics.md)
- [Frequent changes of leader prevented every checkpoint](bugs/bug-checkpoint-timers-restart.md)
- [HTTP could not carry the assumed day](bugs/bug-http-assumed-day.md)
- [Idle connections blocked a node's TCP port](bugs/bug-idle-bulk-connections.md)
- [Idle connections without a password locked clients out](bugs/bug-gateway-idle-connections.md)
- [Manifests of a lost history deleted a new checkpoint](bugs/bug-lost-history-manifests.md)
- [Nodes stayed recovering for half a minute after a power loss](bugs/bug-slow-verification.md)
- [Nodes that received large packets were not ejected](bugs/bug-loss-of-whole-packets.md)
- [Of two gateway processes that started in an outage, the newer one exited, or both did](bugs/bug-two-waiting-gateways.md)
- [One bad sector prevented a sequencer's start](bugs/bug-unreadable-log.md)
- [One foreign `witness` file stopped a partition](bugs/bug-foreign-witness.md)
- [One reverted machine erased acknowledged requests](bugs/bug-reverted-machine.md)
- [Packet loss ejected the wrong nodes, or none](bugs/bug-loss-attribution.md)
- [Partitions on different days all closed](bugs/bug-partitions-on-different-days.md)
- [Recoveries on a full disk exceeded the memory budget](bugs/bug-recovery-memory.md)
- [Replacing sequencers' disks in turn lost audit rows](bugs/bug-audit-replaced-copies.md)
- [Risk replicas ran out of memory at every start](bugs/bug-risk-memory-shortage.md)
- [Sequencers exceeded their memory budget](bugs/bug-sequencer-memory.md)
- [Sequencers took a steady load for a pause](bugs/bug-false-pause.md)
- [Slow or malformed client files stopped a gateway](bugs/bug-client-files-stop-gateway.md)
- [Smaller defects of `backup`, `restore` and `rebuild`](bugs/bug-backup-tools.md)
- [The C locale garbled the operator and the cause](bugs/bug-garbled-arguments.md)
- [The backoff of an outage delayed the next failover](bugs/bug-progress-timeout-after-outage.md)
- [The check of all interfaces failed after two closes](bugs/bug-interface-check.md)
- [The checkers trusted the cluster in four cases](bugs/bug-checker-excuses.md)
- [The example router could wait for its own subscriber slot](bugs/bug-router-waits-for-itself.md)
- [The example router stopped for good, or stalled](bugs/bug-router-stops.md)
- [The gateway rejected orders that the cluster had accepted](bugs/bug-fix-own-rejections.md)
- [The index got less than `index_memory_mib`](bugs/bug-index-memory-setting.md)
- [The library rejected a request that was then executed](bugs/bug-assumed-day-rejected.md)
- [The library resized a cluster beyond 10^9 accounts](bugs/bug-resize-beyond-limit.md)
- [The peers ignored a reverted sequencer that showed as active](bugs/bug-reverted-sequencer-ignored.md)
- [The procedure for an unformatted new cluster failed](bugs/bug-format-procedure.md)
- [The procedure for two faulty logs left the partition unavailable](bugs/bug-data-loss-procedure.md)
- [The repair of one flipped bit made `audit` crash](bugs/bug-audit-repair-of-open-file.md)
- [The resend of an accepted FIX order was rejected after two closes](bugs/bug-fix-rejected-after-two-closes.md)
- [The retry of an accepted request was reported as rejected](bugs/bug-ambiguous-day-rejected.md)
- [The scope ID of an IPv6 host was dropped](bugs/bug-link-local-hosts.md)
- [The smallest risk replica could not hold the state](bugs/bug-smallest-risk-replica.md)
- [Three contradictory answers around a close](bugs/bug-answers-across-close.md)
- [Two checks had become weaker](bugs/bug-weakened-format-and-limit-tests.md)
- [Two full sequencer disks stop cancels](bugs/bug-two-full-disks.md)
- [Two sequencers could both lack the log for a rewind](bugs/bug-skipped-fallback-log.md)
- [Unwritable or lagging audit records lost rows](bugs/bug-audit-lagging-records.md)
- [Venue events that found the wrong order, or none](bugs/bug-venue-event-names.md)
- [`audit --trading-day --from` omitted replayed rows](bugs/bug-audit-unknown-day.md)
- [`audit_complete` stayed 1 on a stalled or isolated sequencer](bugs/bug-audit-complete-metric.md)
- [`audit` exported lost rows that a gap separated from the record](bugs/bug-audit-unproved-history.md)
- [`audit` omitted files that moved to the archive](bugs/bug-audit-archived-files.md)
- [`audit` omitted the last acknowledged requests after a crash](bugs/bug-audit-last-acknowledged.md)
- [`audit` read a data directory of the cluster before a restore](bugs/bug-audit-foreign-directory.md)
- [`audit` succeeded on a fraction of a day](bugs/bug-audit-stopped-sequencer.md)
- [`audit` succeeded without the newest rows if the log's segments were missing](bugs/bug-audit-missing-segments.md)
- [`audit` trusted the rows of a `pre-upgrade` directory](bugs/bug-audit-pre-upgrade-rows.md)
- [`chaos` exited with 0 after a broken time bound](bugs/bug-chaos-time-bounds.md)
- [`down` trusted a process ID of another namespace](bugs/bug-pid-namespace.md)
- [`replay` and `bench` fenced a gateway, and then failed](bugs/bug-tools-fence-before-checks.md)
- [`replay` executed numbers and IDs that a spreadsheet had rounded](bugs/bug-replay-rounded-numbers.md)
- [`replay` executed part of a file whose gateway ID was in use](bugs/bug-replay-in-outage.md)
- [`replay` executed the amount 1,250.00 as 1](bugs/bug-replay-split-number.md)
- [`replay` fenced a paused gateway without `--take-over`](bugs/bug-tools-fence-silent-gateway.md)
- [`replay` omitted the rows between two stray quotes](bugs/bug-replay-stray-quotes.md)
- [`replay` rejected a valid `10,412.50,`, and executed `1,250.75` as 1](bugs/bug-replay-guessed-split.md)
- [`replay` took `+5.000` for 5, and `1.234.567` for a new ID](bugs/bug-replay-grouped-digits.md)
- [`replay` took a title with two commas for the header](bugs/bug-replay-title-commas.md)
- [`replay` took the ID 1.23457E11, and failed on a title with column names](bugs/bug-replay-unsigned-exponent.md)
