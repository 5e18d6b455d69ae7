package dev.orderpipe.control.health;

import dev.orderpipe.protocol.control.ReplicaState;
import java.util.concurrent.TimeUnit;

/** The latest report of one node, and the history that its {@link NodeCondition} depends on. */
final class NodeTracker {
  /** Short enough that gateways refuse requests within a second of the loss of a majority. */
  static final long RESPONSE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  private final DigestStatus digestStatus = new DigestStatus();
  private final LagEstimator lag = new LagEstimator();
  private boolean reported;
  private long lastReportNs;
  private long lastProgressNs;
  private boolean inCurrentEpoch;
  private ReplicaState state = ReplicaState.LOADING;
  private long appliedIndex;
  private StoredCheckpoint checkpoint = StoredCheckpoint.NONE;
  private boolean lowDisk;
  private boolean filesVerified;

  void recordReport(
      boolean inCurrentEpoch, ReplicaState state, long appliedIndex, boolean lowDisk, long nowNs) {
    if (!isResponsive(nowNs)) {
      lag.reset(); // The backlog of an outage is not lag.
    }
    boolean advanced = appliedIndex != this.appliedIndex || state != this.state;
    if (!isResponsive(nowNs) || (inCurrentEpoch && advanced)) {
      lastProgressNs = nowNs;
    }
    reported = true;
    lastReportNs = nowNs;
    this.inCurrentEpoch = inCurrentEpoch;
    this.state = state;
    this.appliedIndex = appliedIndex;
    this.lowDisk = lowDisk;
  }

  void recordCheckpoint(long index, long inputDigest, long outputDigest) {
    if (index != checkpoint.index() || outputDigest != checkpoint.outputDigest()) {
      checkpoint = new StoredCheckpoint(index, inputDigest, outputDigest);
    }
  }

  /** Compares the latest report with the valid indexes of the node's two peers. */
  void compareWithPeers(long firstIndex, long secondIndex) {
    boolean behind = hasValidState() && appliedIndex < Math.max(firstIndex, secondIndex);
    if (!mustReload() && !behind) {
      lastProgressNs = lastReportNs;
    }
    if (hasValidState() && state == ReplicaState.LIVE) {
      lag.addSample(appliedIndex, Math.min(firstIndex, secondIndex), lastReportNs);
    } else {
      lag.reset();
    }
  }

  /** Invalidates the latest report, because a new epoch has begun. */
  void leaveEpoch(long nowNs) {
    inCurrentEpoch = false;
    lastProgressNs = nowNs;
    lag.reset();
  }

  NodeCondition getCondition(long nowNs) {
    if (!isResponsive(nowNs)) {
      return NodeCondition.UNRESPONSIVE;
    }
    if (lastReportNs - lastProgressNs >= STALL_TIMEOUT_NS) {
      return NodeCondition.STALLED;
    }
    if (mustReload() || state == ReplicaState.LOADING) {
      return NodeCondition.LOADING;
    }
    if (state == ReplicaState.EMPTY) {
      return NodeCondition.EMPTY;
    }
    if (digestStatus.isDisputed(nowNs)) {
      return NodeCondition.DISPUTED;
    }
    return state == ReplicaState.LIVE && lag.hasCaughtUp()
        ? NodeCondition.LIVE
        : NodeCondition.CATCHING_UP;
  }

  /** Returns whether the node is caught up, and has not been stuck behind a peer for long. */
  boolean isWorking(long nowNs) {
    return getCondition(nowNs) == NodeCondition.LIVE
        && lastReportNs - lastProgressNs < RESPONSE_TIMEOUT_NS;
  }

  private boolean mustReload() {
    return !inCurrentEpoch || digestStatus.hasDiverged();
  }

  private boolean hasValidState() {
    return !mustReload() && (state == ReplicaState.CATCHING_UP || state == ReplicaState.LIVE);
  }

  /** Returns the applied index, which remains a lower bound while the node is silent. */
  long getValidIndex() {
    return hasValidState() ? appliedIndex : StageProgress.UNKNOWN_INDEX;
  }

  StoredCheckpoint getCheckpoint() {
    return mustReload() ? StoredCheckpoint.NONE : checkpoint;
  }

  boolean hasReported() {
    return reported;
  }

  boolean isResponsive(long nowNs) {
    return reported && getSilenceNs(nowNs) < RESPONSE_TIMEOUT_NS;
  }

  /** Returns the time since the latest report, or since the observer started. */
  long getSilenceNs(long nowNs) {
    return nowNs - lastReportNs;
  }

  long getLagNs() {
    return lag.getLagNs();
  }

  void setFilesVerified(boolean filesVerified) {
    this.filesVerified = filesVerified;
  }

  boolean hasVerifiedFiles() {
    return filesVerified;
  }

  boolean hasLowDisk() {
    return lowDisk;
  }

  DigestStatus getDigestStatus() {
    return digestStatus;
  }
}
