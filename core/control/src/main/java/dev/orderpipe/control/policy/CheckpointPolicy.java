package dev.orderpipe.control.policy;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.control.health.StoredCheckpoint;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecord.Checkpoint;
import dev.orderpipe.control.state.ControlRecord.CheckpointStable;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.control.state.StageDigests;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Issues one checkpoint at a time, and declares it stable once two nodes of each group hold it. */
public final class CheckpointPolicy implements Policy {
  /**
   * A checkpoint that too many replicas skipped or lost is superseded after this time. It must
   * exceed the duration of a large snapshot, because a replica that still writes skips the next.
   */
  private static final long STABILITY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(8);

  /** The time in which an empty replica can report that it loads a new stable checkpoint. */
  private static final long REQUEST_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /** The first snapshots load classes and so pause the stream. This puts them in the warm-up. */
  private static final long MAX_FIRST_INTERVAL_RECORDS = 50_000;

  /**
   * After this time and {@link #MAX_FIRST_INTERVAL_RECORDS} records, a new leader issues its first
   * checkpoint, so that frequent view changes cannot prevent all checkpoints.
   */
  private static final long NEW_LEADER_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

  /**
   * Applies during a split. Each checkpoint deletes files that the child may be copying, and stops
   * the child's replay until it has written the same snapshots.
   */
  private static final int SPLIT_INTERVAL_FACTOR = 6;

  /** After a fork, both halves first answer the requests that have waited for it. */
  private static final long FORK_PAUSE_NS = TimeUnit.SECONDS.toNanos(1);

  private static final long MIN_CHILD_PAUSE_NS = TimeUnit.SECONDS.toNanos(1);

  private final long intervalNs;
  private final long intervalRecords;
  private long issuedNs;
  private long stableNs;
  private boolean hasIssued;
  private int timeoutCount;
  private int requestCount;
  private int mapVersion;
  private long forkPauseEndNs = Long.MIN_VALUE;

  /**
   * A checkpoint is due after {@code intervalNs} with any change, or after {@code intervalRecords}.
   */
  public CheckpointPolicy(long intervalNs, long intervalRecords, long nowNs) {
    this.intervalNs = intervalNs;
    this.intervalRecords = intervalRecords;
    issuedNs = nowNs;
    stableNs = nowNs;
  }

  @Override
  public @Nullable ControlRecord selectRecord(
      SequencerState state, ClusterHealth health, long nowNs) {
    if (state.getSplits().getMapVersion() != mapVersion) {
      mapVersion = state.getSplits().getMapVersion();
      forkPauseEndNs = nowNs + FORK_PAUSE_NS;
    }
    long index = state.getCheckpoints().getNewestIndex();
    boolean pending = index != state.getCheckpoints().getStable().index();
    StageDigests digests = pending ? findStableDigests(index, health) : null;
    if (digests != null) {
      stableNs = nowNs;
      timeoutCount = 0;
      return new CheckpointStable(index, digests);
    }
    if (!health.isAvailable()) {
      return null;
    }
    if (pending) {
      if (getAgeNs(state, health, nowNs) < Backoff.getDelayNs(STABILITY_TIMEOUT_NS, timeoutCount)) {
        return null;
      }
      timeoutCount++;
    } else if (isRequested(health, nowNs)) {
      requestCount++;
    } else if (!isPeriodElapsed(state, health, nowNs)
        || isPausedForChild(state, nowNs)
        || nowNs < forkPauseEndNs) {
      return null;
    }
    issuedNs = nowNs;
    hasIssued = true;
    return new Checkpoint();
  }

  /**
   * A change of leader does not restart it, because frequent ones would prevent all checkpoints.
   */
  private long getAgeNs(SequencerState state, ClusterHealth health, long nowNs) {
    return Math.max(
        nowNs - issuedNs, health.getCheckpointAgeNs(state.getCheckpoints().getNewestIndex()));
  }

  private boolean isPeriodElapsed(SequencerState state, ClusterHealth health, long nowNs) {
    long recordCount = state.getCheckpoints().getRecordsSinceNewest();
    boolean isFirstDue =
        state.getCheckpoints().getNewestIndex() == 0
            || (!hasIssued && nowNs - issuedNs >= NEW_LEADER_INTERVAL_NS);
    return state.isCheckpointOfOlderVersion()
        || recordCount >= intervalRecords
        || (isFirstDue && recordCount >= MAX_FIRST_INTERVAL_RECORDS)
        || (recordCount > 0 && getAgeNs(state, health, nowNs) >= getIntervalNs(state));
  }

  private long getIntervalNs(SequencerState state) {
    return state.getSplits().getPendingPlan().exists()
        ? SPLIT_INTERVAL_FACTOR * intervalNs
        : intervalNs;
  }

  /**
   * A split's child waits for its own snapshots at every stable checkpoint, so it could never catch
   * up with a parent that takes them without a pause.
   */
  private boolean isPausedForChild(SequencerState state, long nowNs) {
    return state.getSplits().getPendingPlan().exists()
        && nowNs - stableNs
            < Math.clamp(2 * (stableNs - issuedNs), MIN_CHILD_PAUSE_NS, STABILITY_TIMEOUT_NS);
  }

  private boolean isRequested(ClusterHealth health, long nowNs) {
    boolean anyEmpty = false;
    boolean anyRecovering = false;
    for (NodeId node : NodeId.ALL) {
      NodeCondition condition = health.getCondition(node);
      anyEmpty |= condition == NodeCondition.EMPTY;
      anyRecovering |= condition == NodeCondition.LOADING || condition == NodeCondition.CATCHING_UP;
    }
    if (!anyEmpty && !anyRecovering) {
      requestCount = 0;
    }
    return anyEmpty && nowNs - stableNs >= Backoff.getDelayNs(REQUEST_DELAY_NS, requestCount);
  }

  /** Returns null unless two nodes of every group hold the checkpoint at {@code index}. */
  public static @Nullable StageDigests findStableDigests(long index, ClusterHealth health) {
    if (health.findMajorityCheckpoint(Role.SEQUENCER, index) == null) {
      return null;
    }
    StoredCheckpoint order = health.findMajorityCheckpoint(Role.ORDER, index);
    StoredCheckpoint risk = health.findMajorityCheckpoint(Role.RISK, index);
    StoredCheckpoint reply = health.findMajorityCheckpoint(Role.REPLY, index);
    if (order == null || risk == null || reply == null) {
      return null;
    }
    // Equal output digests can follow from the same wrong input, so each stage's input digest must
    // equal the previous stage's output digest.
    boolean chained =
        risk.inputDigest() == order.outputDigest() && reply.inputDigest() == risk.outputDigest();
    return chained
        ? new StageDigests(order.outputDigest(), risk.outputDigest(), reply.outputDigest())
        : null;
  }
}
