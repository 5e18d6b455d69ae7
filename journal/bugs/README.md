# Bugs

Each entry has a bug's cause, its fix and its test. The manual lists those that are [still open](../../docs/known-issues.md).

- [A FIX Logout behind a sequence gap dropped the queued requests](bug-fix-logout-behind-gap.md)
- [A FIX order was executed twice if its original arrived after the close](bug-fix-delayed-original.md)
- [A FIX order was rejected as `day_closed`, and then executed, after a late or corrected start](bug-fix-late-start.md)
- [A FIX order was rejected as `day_closed`, and then executed](bug-fix-unconfirmed-start.md)
- [A FIX request that had reached the cluster was reported as `refused`](bug-fix-refused-after-transmission.md)
- [A FIX resend from a clock that is ahead got another decision](bug-fix-resend-clock-ahead.md)
- [A FIX resend with a new time and no flag was executed twice](bug-fix-unmarked-resend.md)
- [A Logout dropped the reports of requests in flight](bug-fix-logout-drops-reports.md)
- [A Logout dropped the reports that a slow client had not read](bug-fix-logout-slow-reader.md)
- [A backfill repeated another client's Canceled report](bug-backfill-repeats-cancel.md)
- [A backup failed after more gateways were added](bug-backup-after-resize.md)
- [A callback stopped the whole client](bug-callback-blocks-client.md)
- [A captured TCP request between nodes was answered again](bug-replayed-bulk-request.md)
- [A captured feed request could be replayed without a key](bug-feed-replayed-request.md)
- [A changed schedule closed a second day within six hours](bug-changed-schedule-closes-twice.md)
- [A clock offset makes a sequencer's restart an outage while a machine is down](bug-clock-offset-blocks-restart.md)
- [A conflict of an older release is executed on a later day](bug-conflict-before-upgrade.md)
- [A copy of a cluster directory shared the original's proof](bug-shared-proof.md)
- [A damaged audit file counted as a copy](bug-audit-silent-damage.md)
- [A disk without inodes counted as failed](bug-inode-exhaustion.md)
- [A drop copy crashed its gateway](bug-stale-client-offset.md)
- [A dropped day's requests were executed again, and its fills released today's orders](bug-dropped-days.md)
- [A failed disk with free space counted as healthy](bug-failed-disk.md)
- [A failed load of the risk tables leaked two workers](bug-table-worker-leak.md)
- [A fill of yesterday's order closed today's](bug-ambiguous-fill.md)
- [A fill released nothing, because an earlier fill had had its order's ID](bug-fill-id-hides-order.md)
- [A full audit record discarded rows of the two days](bug-audit-size-limit.md)
- [A full disk blocked moves and fences](bug-full-disk-slot-table.md)
- [A full temporary directory stopped all replicas of a stage](bug-late-zstd-load.md)
- [A gateway behind NAT, or with a new address, got no replies](bug-reply-address.md)
- [A gateway command that was started twice left no gateway](bug-gateway-started-twice.md)
- [A gateway kept a route that lost its requests](bug-lossy-route.md)
- [A gateway process that was fenced during a pause fenced the survivor](bug-fenced-gateway-fences-survivor.md)
- [A gateway that received no full datagram never got its replies](bug-gateway-drops-full-replies.md)
- [A gateway's old retries made it refuse its new orders and cancels](bug-old-retries-refuse-orders.md)
- [A host that no node can reach was accepted](bug-unreachable-host.md)
- [A killed resize left an empty key](bug-empty-key-file.md)
- [A killed restore blocked its repetition](bug-killed-restore.md)
- [A late sequencer kept the audit rows of a lost history](bug-audit-lost-history.md)
- [A leader that lost only full datagrams stopped the partition](bug-undeliverable-log.md)
- [A leader that received no full request datagram kept its view](bug-leader-drops-full-requests.md)
- [A leader took a stalled replica for a working one](bug-stalled-replica-reached.md)
- [A logout deleted the proof of a running sequencer](bug-deleted-proof.md)
- [A long day exhausted file descriptors and the manifest](bug-file-descriptors.md)
- [A lossy machine kept one of its nodes](bug-lossy-machine-probes.md)
- [A lossy node stayed active on a machine with several slots](bug-loss-on-mixed-machines.md)
- [A misspelt kill switch reported success](bug-misspelt-kill-switch.md)
- [A move could discard a stage's last intact checkpoint](bug-unverified-peers.md)
- [A new FIX order got a false `id_conflict`](bug-fix-conflict-with-closed-day.md)
- [A new cancel of an old order stayed pending for good](bug-fix-cancel-of-expired-order.md)
- [A new cluster stalled at peak load](bug-index-write-stalls.md)
- [A new schedule closed the open day](bug-new-schedule.md)
- [A ninth subscriber got no sequencer](bug-ninth-subscriber.md)
- [A parent that had lost its split owned the child's accounts again](bug-lost-split.md)
- [A paused gateway executed an order that another had rejected](bug-fix-rejected-order-executed.md)
- [A paused gateway used old permissions and an old cluster time](bug-fix-paused-gateway.md)
- [A repeated backup mixed two histories](bug-backup-mixes-histories.md)
- [A replaced gateway process fenced its successor](bug-gateway-fences-successor.md)
- [A replay made a replica wait 250 ms for its source](bug-replay-looks-saturated.md)
- [A replayed status request was answered](bug-replayed-client-datagram.md)
- [A replica never recovered from an unreadable or deleted file](bug-unreadable-files.md)
- [A rerun of `replay` was fenced by the session of its predecessor](bug-replay-rerun-fenced.md)
- [A resent FIX mass cancel was executed on another account](bug-fix-mass-cancel-other-account.md)
- [A resize added no funded accounts while a risk replica was down](bug-resize-absent-replica.md)
- [A restarted order replica waited for a checkpoint that never became stable](bug-order-replica-waits-for-checkpoint.md)
- [A restore brought a revoked client back](bug-backup-revives-client.md)
- [A restore left a gap after the archive](bug-restore-archive-gap.md)
- [A restore omitted rows that a lagging archive lacked](bug-restore-lagging-archive.md)
- [A restored backup of an older release skipped a scheduled close](bug-old-backup-skips-close.md)
- [A result handler that threw stalled its session](bug-throwing-handler.md)
- [A resumed node repeated GMAC nonces](bug-gmac-nonce.md)
- [A retry that dropped the sign of an assumed day was executed twice](bug-dropped-sign.md)
- [A returning sequencer deposed a healthy leader](bug-returning-member-deposes-leader.md)
- [A reused ClOrdID was pending for 0.5 s after a close, and a refusal overtook a burst](bug-fix-late-reuse-and-refusal-order.md)
- [A rewind just after an upgrade changed decisions](bug-upgrade-fallback.md)
- [A running witness replaced the evidence of a lost history](bug-superseded-witness-entry.md)
- [A saturated machine does not rejoin](bug-saturated-rejoin.md)
- [A schedule closed a second day after an upgrade](bug-upgrade-closes-twice.md)
- [A scheduled close just after an upgrade let a deposit execute twice](bug-close-before-first-session.md)
- [A short slowdown caused refusals below capacity](bug-refusals-in-slowdown.md)
- [A slow archive stopped refills, and never took a file](bug-slow-archive.md)
- [A slow leader stayed for a minute while requests were refused](bug-slow-leader-stays.md)
- [A stale sequencer directory made `audit --to` fail](bug-audit-stale-directory.md)
- [A subscriber resumed at a position of a lost history](bug-feed-lost-position.md)
- [A subscriber without a position could not start](bug-feed-oldest-position.md)
- [A waiting `replace` starved another](bug-concurrent-replace.md)
- [After a restart at peak load, the leader's machine had no failover](bug-stale-witness-under-load.md)
- [A witness that returned late was not compared](bug-late-witness.md)
- [A wrong clock closed the day](bug-clock-closes-day.md)
- [After a clock step, a FIX order was executed twice, or rejected although it was executed](bug-fix-clock-steps.md)
- [After a restore, `audit` exported the lost history from the archive](bug-archive-after-restore.md)
- [After adding gateways, no node could restart](bug-resize-gateways.md)
- [After one forgotten day, no fill without `order_day` released its order](bug-all-fills-late.md)
- [An `id_conflict` and an execution of one undated request](bug-conflict-across-close.md)
- [An order from before an upgrade could be cancelled after its complete fill](bug-filled-migrated-order.md)
- [An outdated machine erased a backup's confirmed client](bug-backup-outdated-client.md)
- [An undated retry was executed again after two closes](bug-old-retry.md)
- [Any log from before an upgrade excused a late audit record](bug-backup-pre-upgrade-gap.md)
- [Backups failed after two sequencers had moved](bug-backup-after-moves.md)
- [Both gateway processes exited if the newer one was silent in one partition](bug-silent-successor.md)
- [Cancels that named their own ID stopped all order replicas](bug-archive-key-skew.md)
- [Changes of leader prevented refills](bug-refill-delay-restarts.md)
- [Closing a client left futures incomplete](bug-close-overflows-stack.md)
- [Copying an unchanged client file logged its session out](bug-client-file-copy.md)
- [Dead addresses in a subnet blocked the sends to live nodes](bug-dead-neighbors.md)
- [Every node kept its warm-up's pipeline](bug-warm-up-leak.md)
- [FIX refusals waited for the timeout of earlier requests](bug-fix-refusal-withheld.md)
- [FIX refused requests of a healthy partition](bug-fix-refuses-healthy-partition.md)
- [FIX reported CumQty 0 for an order with fills](bug-fix-unstored-quantities.md)
- [FIX requests that waited near a close outlived their session, or missed their Heartbeat](bug-fix-ended-session.md)
- [Failing refills starved `replace`](bug-replace-starved-by-refills.md)
- [Four documented metrics were absent](bug-missing-metrics.md)
- [Frequent changes of leader prevented every checkpoint](bug-checkpoint-timers-restart.md)
- [HTTP could not carry the assumed day](bug-http-assumed-day.md)
- [Idle connections blocked a node's TCP port](bug-idle-bulk-connections.md)
- [Idle connections without a password locked clients out](bug-gateway-idle-connections.md)
- [Manifests of a lost history deleted a new checkpoint](bug-lost-history-manifests.md)
- [Nodes stayed recovering for half a minute after a power loss](bug-slow-verification.md)
- [Nodes that received large packets were not ejected](bug-loss-of-whole-packets.md)
- [Of two gateway processes that started in an outage, the newer one exited, or both did](bug-two-waiting-gateways.md)
- [One bad sector prevented a sequencer's start](bug-unreadable-log.md)
- [One foreign `witness` file stopped a partition](bug-foreign-witness.md)
- [One reverted machine erased acknowledged requests](bug-reverted-machine.md)
- [Packet loss ejected the wrong nodes, or none](bug-loss-attribution.md)
- [Partitions on different days all closed](bug-partitions-on-different-days.md)
- [Recoveries on a full disk exceeded the memory budget](bug-recovery-memory.md)
- [Replacing sequencers' disks in turn lost audit rows](bug-audit-replaced-copies.md)
- [Risk replicas ran out of memory at every start](bug-risk-memory-shortage.md)
- [Sequencers exceeded their memory budget](bug-sequencer-memory.md)
- [Sequencers took a steady load for a pause](bug-false-pause.md)
- [Slow or malformed client files stopped a gateway](bug-client-files-stop-gateway.md)
- [Smaller defects of `backup`, `restore` and `rebuild`](bug-backup-tools.md)
- [The C locale garbled the operator and the cause](bug-garbled-arguments.md)
- [The backoff of an outage delayed the next failover](bug-progress-timeout-after-outage.md)
- [The check of all interfaces failed after two closes](bug-interface-check.md)
- [The checkers trusted the cluster in four cases](bug-checker-excuses.md)
- [The example router could wait for its own subscriber slot](bug-router-waits-for-itself.md)
- [The example router stopped for good, or stalled](bug-router-stops.md)
- [The gateway rejected orders that the cluster had accepted](bug-fix-own-rejections.md)
- [The index got less than `index_memory_mib`](bug-index-memory-setting.md)
- [The library rejected a request that was then executed](bug-assumed-day-rejected.md)
- [The library resized a cluster beyond 10^9 accounts](bug-resize-beyond-limit.md)
- [The peers ignored a reverted sequencer that showed as active](bug-reverted-sequencer-ignored.md)
- [The procedure for an unformatted new cluster failed](bug-format-procedure.md)
- [The procedure for two faulty logs left the partition unavailable](bug-data-loss-procedure.md)
- [The repair of one flipped bit made `audit` crash](bug-audit-repair-of-open-file.md)
- [The resend of an accepted FIX order was rejected after two closes](bug-fix-rejected-after-two-closes.md)
- [The retry of an accepted request was reported as rejected](bug-ambiguous-day-rejected.md)
- [The scope ID of an IPv6 host was dropped](bug-link-local-hosts.md)
- [The smallest risk replica could not hold the state](bug-smallest-risk-replica.md)
- [Three contradictory answers around a close](bug-answers-across-close.md)
- [Two checks had become weaker](bug-weakened-format-and-limit-tests.md)
- [Two full sequencer disks stop cancels](bug-two-full-disks.md)
- [Two sequencers could both lack the log for a rewind](bug-skipped-fallback-log.md)
- [Unwritable or lagging audit records lost rows](bug-audit-lagging-records.md)
- [Venue events that found the wrong order, or none](bug-venue-event-names.md)
- [`audit --trading-day --from` omitted replayed rows](bug-audit-unknown-day.md)
- [`audit_complete` stayed 1 on a stalled or isolated sequencer](bug-audit-complete-metric.md)
- [`audit` exported lost rows that a gap separated from the record](bug-audit-unproved-history.md)
- [`audit` omitted files that moved to the archive](bug-audit-archived-files.md)
- [`audit` omitted the last acknowledged requests after a crash](bug-audit-last-acknowledged.md)
- [`audit` read a data directory of the cluster before a restore](bug-audit-foreign-directory.md)
- [`audit` succeeded on a fraction of a day](bug-audit-stopped-sequencer.md)
- [`audit` succeeded without the newest rows if the log's segments were missing](bug-audit-missing-segments.md)
- [`audit` trusted the rows of a `pre-upgrade` directory](bug-audit-pre-upgrade-rows.md)
- [`chaos` exited with 0 after a broken time bound](bug-chaos-time-bounds.md)
- [`down` trusted a process ID of another namespace](bug-pid-namespace.md)
- [`replay` and `bench` fenced a gateway, and then failed](bug-tools-fence-before-checks.md)
- [`replay` executed numbers and IDs that a spreadsheet had rounded](bug-replay-rounded-numbers.md)
- [`replay` executed part of a file whose gateway ID was in use](bug-replay-in-outage.md)
- [`replay` executed the amount 1,250.00 as 1](bug-replay-split-number.md)
- [`replay` fenced a paused gateway without `--take-over`](bug-tools-fence-silent-gateway.md)
- [`replay` omitted the rows between two stray quotes](bug-replay-stray-quotes.md)
- [`replay` rejected a valid `10,412.50,`, and executed `1,250.75` as 1](bug-replay-guessed-split.md)
- [`replay` took `+5.000` for 5, and `1.234.567` for a new ID](bug-replay-grouped-digits.md)
- [`replay` took a title with two commas for the header](bug-replay-title-commas.md)
- [`replay` took the ID 1.23457E11, and failed on a title with column names](bug-replay-unsigned-exponent.md)
