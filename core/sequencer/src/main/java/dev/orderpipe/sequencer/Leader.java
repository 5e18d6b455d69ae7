package dev.orderpipe.sequencer;

import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.control.health.ClusterMonitor;
import dev.orderpipe.control.policy.CheckpointPolicy;
import dev.orderpipe.control.policy.ConfigurePolicy;
import dev.orderpipe.control.policy.MembershipPolicy;
import dev.orderpipe.control.policy.OpenOrderLimitPolicy;
import dev.orderpipe.control.policy.Policy;
import dev.orderpipe.control.policy.RewindPolicy;
import dev.orderpipe.control.policy.TradingDayPolicy;
import dev.orderpipe.control.policy.UndatedIdLimitPolicy;
import dev.orderpipe.control.policy.VersionPolicy;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecord.Checkpoint;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.sequencer.session.SessionIntake;
import dev.orderpipe.sequencer.site.AcceptedDataLoss;
import dev.orderpipe.sequencer.site.SiteAgent;
import dev.orderpipe.sequencer.site.SitePolicy;
import dev.orderpipe.sequencer.stream.BatchController;
import dev.orderpipe.sequencer.stream.LogAppender;
import dev.orderpipe.sequencer.stream.Stamper;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The leader of one view. Whenever the log can start a disk write, it stamps what has accumulated:
 * first the policies' records, which flow control does not limit, and then the clients' input,
 * unless that waits for the next round.
 */
final class Leader implements LogAppender {
  /**
   * A log write takes at least one block, and a full disk leaves only the preallocated segments.
   * See journal/bugs/bug-two-full-disks.md.
   */
  private static final long LOW_DISK_ROUND_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private final List<Policy> policies = new ArrayList<>();

  private final ReplicatedLog log;
  private final ClusterMonitor monitor;
  private final Stamper stamper;
  private final SessionIntake intake;
  private final BatchController batching;
  private final LogMigration migration;
  private final SiteAgent sites;
  private final AcceptedDataLoss dataLoss;
  private boolean hasStampedDataLoss;
  private boolean reviewPending;
  private boolean awaitingRound;
  private boolean hasLowDisk;
  private long lastRoundNs;

  Leader(
      SequencerSettings settings,
      Environment environment,
      ReplicatedLog log,
      ClusterMonitor monitor,
      Stamper stamper,
      SessionIntake intake,
      BatchController batching,
      List<Policy> abdicatingPolicies,
      LogMigration migration,
      SiteAgent sites,
      AcceptedDataLoss dataLoss) {
    this.dataLoss = dataLoss;
    this.sites = sites;
    this.migration = migration;
    this.log = log;
    this.monitor = monitor;
    this.stamper = stamper;
    this.intake = intake;
    this.batching = batching;
    batching.startView();
    long nowNs = monitor.getObservedNs();
    policies.add(new SitePolicy(sites));
    policies.add(new ConfigurePolicy(settings.partition(), environment.getRandom()));
    policies.add(new VersionPolicy(sites::getStandbyMaxVersion));
    policies.add(new MembershipPolicy(nowNs));
    policies.add(
        new CheckpointPolicy(
            settings.checkpointInterval().toNanos(), settings.checkpointIntervalRequests(), nowNs));
    policies.add(new RewindPolicy(nowNs));
    policies.addAll(abdicatingPolicies);
    policies.add(
        new TradingDayPolicy(
            settings.endOfDay(), monitor.getClusterClock(), settings.sharedClock(), nowNs));
    policies.add(new OpenOrderLimitPolicy());
    policies.add(new UndatedIdLimitPolicy());
    policies.add((state, _, _) -> needsMigratedCheckpoint(state) ? new Checkpoint() : null);
  }

  @Override
  public void reviewCluster() {
    reviewPending = !monitor.isIsolated();
    hasLowDisk = monitor.hasLowDisk();
    intake.expireSessions();
    intake.recordOutdatedKeys();
  }

  @Override
  public int appendBatches(long nowNs) {
    intake.getPrefetchGates().advanceGates(nowNs);
    awaitingRound = nowNs < getNextRoundNs() && intake.hasRequests();
    int batchCount = 0;
    while (log.canAppend()
        && stamper.getState().getSites().isDeciding()
        && (stampMigrationEntry()
            || stampDataLoss()
            || stampPolicyRecord()
            || stampClientInput())) {
      batchCount++;
    }
    if (batchCount > 0) {
      batching.recordRound(nowNs);
      lastRoundNs = nowNs;
    }
    if (!intake.hasRequests()) {
      batching.recordEmptyQueues();
    }
    return batchCount;
  }

  @Override
  public boolean pollCongestion(long nowNs) {
    return batching.pollCongestion(log.getLastIndex(), monitor.getMajorityIndex(Role.REPLY), nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return Math.min(
        awaitingRound ? getNextRoundNs() : Long.MAX_VALUE,
        intake.getPrefetchGates().getNextDeadlineNs());
  }

  private long getNextRoundNs() {
    return Math.max(
        batching.getNextRoundNs(), hasLowDisk ? lastRoundNs + LOW_DISK_ROUND_INTERVAL_NS : 0);
  }

  /**
   * It follows the boundaries, so that a close which the downtime has delayed precedes it. It also
   * waits for the stages, whose replay and conversion can outlast the timeout of a checkpoint.
   */
  private boolean needsMigratedCheckpoint(SequencerState state) {
    return state.lacksMigratedCheckpoint()
        && !state.getCalendar().getBoundaries().ranges().isEmpty()
        && monitor.getMajorityIndex(Role.REPLY) >= log.getLastIndex();
  }

  private boolean stampMigrationEntry() {
    boolean isDue = stamper.getState().endsWithLegacyEntry();
    if (isDue) {
      migration.stampNextEntry(stamper);
    }
    return isDue;
  }

  private boolean stampDataLoss() {
    boolean isDue =
        dataLoss.isPending() && !hasStampedDataLoss && stamper.getState().getSettings() != null;
    if (isDue) {
      hasStampedDataLoss = true;
      stamper.stampRecord(dataLoss.createRecord(stamper.getState()));
    }
    return isDue;
  }

  private boolean stampPolicyRecord() {
    if (!reviewPending) {
      return false;
    }
    for (Policy policy : policies) {
      ControlRecord record =
          policy.selectRecord(stamper.getState(), monitor, monitor.getObservedNs());
      if (record != null) {
        stamper.stampRecord(record);
        return true;
      }
      if (!log.canAppend()) {
        return false; // The policy has given up the view.
      }
    }
    reviewPending = false;
    return false;
  }

  /** A policy may have given up the view. */
  private boolean stampClientInput() {
    return !awaitingRound
        && log.canAppend()
        && stamper.getState().acceptsSessions()
        && !sites.exceedsLagLimit()
        && stamper.isWindowOpen(monitor.getPipelineIndex())
        && intake.stampNextBatch();
  }
}
