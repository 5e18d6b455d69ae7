package dev.orderpipe.control.health;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.control.ReplicaReportDecoder;
import dev.orderpipe.protocol.control.ReplicaState;
import dev.orderpipe.protocol.control.SequencerReportDecoder;
import dev.orderpipe.protocol.control.SessionProbeDecoder;
import dev.orderpipe.protocol.record.EjectionCause;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The failure detector. Every member runs it on the reports of all nodes, its own included, so a
 * new leader starts with current knowledge.
 */
public final class ClusterMonitor implements ClusterHealth, StageProgress {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterMonitor.class);

  /**
   * The silence timeout of a node that has not reported yet: processes start at different times.
   */
  private static final long STARTUP_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private static final long PLACEMENT_UPDATE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private final NodeId self;
  private final ObserverClock clock;
  private final ClusterClock clusterClock;
  private final int[] maxVersions = new int[NodeId.COUNT];
  private final long[] tableCapacities = new long[NodeId.COUNT];
  private final boolean[] holdsAuditLogByReplica = new boolean[NodeId.GROUP_SIZE];
  private final long[] lastLossNs = new long[NodeId.COUNT];
  private final TrackerTable trackers = new TrackerTable();
  private final LossMatrix losses = new LossMatrix();
  private final DigestTable digests = new DigestTable(this::applyResult);
  private final AdaptiveTimeout adaptiveTimeout = new AdaptiveTimeout();
  private final Reachability reachability;
  private final AtomicLong timeoutNs;
  private final AtomicLong divergenceCount;
  private BiPredicate<NodeId, NodeId> isSameHost = NodeId::equals;
  private long nextPlacementUpdateNs;
  private int epoch = 1;
  private long nowNs;
  private long ownCheckpointNs;

  public ClusterMonitor(NodeId self, Clock clock, Metrics metrics) {
    this.self = self;
    this.clock = new ObserverClock(clock);
    reachability = new Reachability(self);
    clusterClock = new ClusterClock(self.replicaIndex(), clock);
    timeoutNs = metrics.register("sequencer_ejection_timeout_nanoseconds");
    divergenceCount = metrics.register("sequencer_diverged_replicas_total");
    timeoutNs.set(adaptiveTimeout.computeTimeoutNs());
  }

  /** {@code isSameHost} must follow the moves of slots. */
  public void setPlacement(BiPredicate<NodeId, NodeId> isSameHost) {
    this.isSameHost = isSameHost;
  }

  /** Rounds more than 6 ms apart lengthen the timeout for ejections, but not for availability. */
  public void setMinRoundInterval(Duration interval) {
    adaptiveTimeout.setMinRoundInterval(interval);
  }

  /** Sets the committed epoch. Replicas count as loading until they report it. */
  public void setEpoch(int epoch) {
    if (this.epoch == epoch) {
      return;
    }
    this.epoch = epoch;
    digests.clear();
    for (Role stage : Role.STAGES) {
      NodeId.getGroup(stage).forEach(node -> trackers.getTracker(node).leaveEpoch(nowNs));
    }
  }

  @Override
  public int getEpoch() {
    return epoch;
  }

  /** Discards the reports of a slot's replaced instance. */
  public void resetNode(NodeId node) {
    trackers.resetNode(node);
    tableCapacities[node.index()] = 0;
  }

  public void onReplicaReport(NodeId node, long bootId, ReplicaReportDecoder report) {
    if (report.stateRaw() < ReplicaState.EMPTY.value()
        || report.stateRaw() > ReplicaState.LIVE.value()) {
      return;
    }
    NodeTracker tracker = trackers.getTracker(node);
    boolean inCurrentEpoch = report.epoch() == epoch;
    tracker.getDigestStatus().setStateNonce(report.stateNonce());
    tableCapacities[node.index()] = report.tableCapacity();
    maxVersions[node.index()] = report.maxVersion();
    tracker.setFilesVerified(report.filesVerified() != 0);
    tracker.recordCheckpoint(
        report.checkpointIndex(), report.checkpointInputDigest(), report.checkpointOutputDigest());
    recordReport(
        node, inCurrentEpoch, report.state(), report.appliedIndex(), report.lowDisk() != 0);
    for (int i = 0; inCurrentEpoch && i < ReplicaReportDecoder.sampleIndexesLength(); i++) {
      long index = report.sampleIndexes(i);
      if (index > 0) {
        digests.addSample(
            node,
            report.stateNonce(),
            index,
            report.sampleInputDigests(i),
            report.sampleOutputDigests(i));
      }
    }
    losses
        .getNodeCounters(node)
        .updateTotals(bootId, report::receivedCounts, report::lostCounts, nowNs);
  }

  public void onSequencerReport(NodeId node, long bootId, SequencerReportDecoder report) {
    ReplicaState state = report.recovering() == 0 ? ReplicaState.LIVE : ReplicaState.LOADING;
    if (node.equals(self)
        && trackers.getTracker(self).getCheckpoint().index() != report.checkpointIndex()) {
      ownCheckpointNs = nowNs;
    }
    trackers.getTracker(node).recordCheckpoint(report.checkpointIndex(), 0, 0);
    recordReport(
        node, /* inCurrentEpoch= */ true, state, report.commitIndex(), report.lowDisk() != 0);
    maxVersions[node.index()] = report.maxVersion();
    reachability.setReachableNodes(node, report.reachableNodes());
    holdsAuditLogByReplica[node.replicaIndex()] = report.holdsAuditRecord() != 0;
    clusterClock.recordSample(node.replicaIndex(), report.epochMicros());
    losses
        .getNodeCounters(node)
        .updateTotals(bootId, report::receivedCounts, report::lostCounts, nowNs);
  }

  /** Reads a gateway's counters for the reply replicas, which send little to other nodes. */
  public void onGatewayProbe(int gatewayId, long bootId, SessionProbeDecoder probe) {
    losses
        .getGatewayCounters(gatewayId)
        .updateTotals(bootId, probe::receivedCounts, probe::lostCounts, nowNs);
  }

  private void recordReport(
      NodeId node, boolean inCurrentEpoch, ReplicaState state, long appliedIndex, boolean lowDisk) {
    nowNs = clock.readNs();
    NodeTracker tracker = trackers.getTracker(node);
    if (tracker.hasReported()) {
      adaptiveTimeout.addInterval(node, tracker.getSilenceNs(nowNs));
    }
    tracker.recordReport(inCurrentEpoch, state, appliedIndex, lowDisk, nowNs);
    tracker.compareWithPeers(
        trackers.getValidIndex(node.getPeer(0)), trackers.getValidIndex(node.getPeer(1)));
  }

  private void applyResult(NodeId node, int stateNonce, long index, DigestResult result) {
    if (trackers.getTracker(node).getDigestStatus().applyResult(stateNonce, index, result, nowNs)) {
      divergenceCount.incrementAndGet();
      LOG.warn("{} diverged at or before batch {}: {}", node, index, result);
    }
  }

  /** Returns the time of the latest report or assessment, without the pauses of this process. */
  public long getObservedNs() {
    return nowNs;
  }

  /** Advances the timeouts and attributes the measured loss. */
  public void updateAssessment() {
    nowNs = clock.readNs();
    timeoutNs.set(adaptiveTimeout.computeTimeoutNs());
    for (NodeId node : NodeId.ALL) {
      // The nodes of a slot may share a machine, whose link the transfers of a recovery congest.
      if (getCondition(node) != NodeCondition.LIVE
          || trackers.isSlotRecovering(node.replicaIndex(), nowNs)) {
        losses.clearNode(node);
      }
      if (node.role() == Role.SEQUENCER && (getReachableNodes() & Reachability.getBit(node)) == 0) {
        reachability.setReachableNodes(node, 0);
      }
    }
    if (nowNs >= nextPlacementUpdateNs) {
      nextPlacementUpdateNs = nowNs + PLACEMENT_UPDATE_INTERVAL_NS;
      losses.updatePlacement(isSameHost);
    }
    losses.classifyNodes();
    for (NodeId node : NodeId.ALL) {
      if (losses.hasNewLoss(node)) {
        lastLossNs[node.index()] = nowNs;
      }
    }
    clusterClock.updateAgreement();
  }

  public ClusterClock getClusterClock() {
    return clusterClock;
  }

  @Override
  public int getMaxVersion(NodeId node) {
    return maxVersions[node.index()];
  }

  @Override
  public long getTableCapacity(NodeId node) {
    return tableCapacities[node.index()];
  }

  @Override
  public boolean holdsAuditRecord(NodeId sequencer) {
    return trackers.getTracker(sequencer).isResponsive(nowNs)
        && holdsAuditLogByReplica[sequencer.replicaIndex()];
  }

  @Override
  public NodeCondition getCondition(NodeId node) {
    return trackers.getTracker(node).getCondition(nowNs);
  }

  @Override
  public EjectionCause getFault(NodeId node) {
    NodeTracker tracker = trackers.getTracker(node);
    if (tracker.getDigestStatus().hasMismatch(nowNs)) {
      return EjectionCause.DIGEST_MISMATCH;
    }
    long silenceTimeoutNs = tracker.hasReported() ? timeoutNs.get() : STARTUP_TIMEOUT_NS;
    if (tracker.getSilenceNs(nowNs) >= silenceTimeoutNs && !reachability.isReachedByPeer(node)) {
      return EjectionCause.SILENCE;
    }
    EjectionCause loss = losses.getFault(node);
    return loss == EjectionCause.NONE && tracker.getLagNs() >= timeoutNs.get()
        ? EjectionCause.LAG
        : loss;
  }

  @Override
  public long getLossFreeNs(NodeId node) {
    return nowNs - lastLossNs[node.index()];
  }

  @Override
  public StoredCheckpoint getStoredCheckpoint(NodeId node) {
    NodeTracker tracker = trackers.getTracker(node);
    return tracker.isResponsive(nowNs) ? tracker.getCheckpoint() : StoredCheckpoint.NONE;
  }

  @Override
  public long getCheckpointAgeNs(long index) {
    return getStoredCheckpoint(self).index() == index ? nowNs - ownCheckpointNs : 0;
  }

  @Override
  public boolean hasVerifiedFiles(NodeId replica) {
    return trackers.getTracker(replica).hasVerifiedFiles();
  }

  @Override
  public boolean isLowOnDisk(NodeId node) {
    return trackers.getTracker(node).hasLowDisk();
  }

  @Override
  public long getMajorityIndex(Role stage) {
    return trackers.getMajorityIndex(stage);
  }

  /** Returns the nonce of the latest state of {@code node} that must be discarded, or 0. */
  public int getDivergedNonce(NodeId node) {
    return trackers.getTracker(node).getDigestStatus().getDivergedNonce();
  }

  /** Returns whether the majority of some group depends on a node that is low on disk space. */
  public boolean hasLowDisk() {
    return trackers.hasLowDisk(nowNs);
  }

  /**
   * Returns the bit set for this member's report. With half the timeout, a failed node leaves the
   * peers' sets before the leader finds it unresponsive.
   */
  public int getReachableNodes() {
    return trackers.getNodesReportedWithin(NodeTracker.RESPONSE_TIMEOUT_NS / 2, nowNs);
  }

  /** Returns a stage whose working majority another sequencer can reach, but this one cannot. */
  public @Nullable Role findStageReachedOnlyByPeer() {
    if (nowNs < NodeTracker.RESPONSE_TIMEOUT_NS) {
      return null;
    }
    return reachability.findStageReachedOnlyByPeer(
        trackers.getNodesReportedWithin(NodeTracker.RESPONSE_TIMEOUT_NS, nowNs),
        trackers.getNonWorkingNodes(nowNs));
  }

  /** Returns whether both other sequencers are unreachable, so that silence proves nothing. */
  public boolean isIsolated() {
    int peerSet = Reachability.getBit(self.getPeer(0)) | Reachability.getBit(self.getPeer(1));
    return (getReachableNodes() & peerSet) == 0;
  }

  LossMatrix getLosses() {
    return losses;
  }
}
