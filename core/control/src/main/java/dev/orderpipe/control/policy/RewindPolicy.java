package dev.orderpipe.control.policy;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecord.Rewind;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.EjectionCause;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a new epoch when a stage cannot regain two agreeing replicas by a rejoin. Silence alone
 * never causes a rewind, because a paused replica returns with its state.
 */
public final class RewindPolicy implements Policy {
  private static final Logger LOG = LoggerFactory.getLogger(RewindPolicy.class);

  /** Exceeds the idle report interval, so that one delayed report cannot cause a rewind. */
  private static final long CONFIRMATION_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(150);

  private long lastRecoverableNs;

  /** The rewinds since the partition was last available. */
  private int rewindCount;

  public RewindPolicy(long nowNs) {
    lastRecoverableNs = nowNs;
  }

  @Override
  public @Nullable ControlRecord selectRecord(
      SequencerState state, ClusterHealth health, long nowNs) {
    if (health.isAvailable()) {
      rewindCount = 0;
    }
    Role stage = findStageToRebuild(health);
    if (stage == null) {
      lastRecoverableNs = nowNs;
      return null;
    }
    if (nowNs - lastRecoverableNs < Backoff.getDelayNs(CONFIRMATION_DELAY_NS, rewindCount)) {
      return null;
    }
    long baseIndex = state.getCheckpoints().getStable().index();
    if (rewindCount > 0 && !isCheckpointHeld(stage, baseIndex, health)) {
      baseIndex = state.getCheckpoints().getFallback().index();
    }
    LOG.warn(
        "Rewinding to checkpoint {}: the {} replicas are {}",
        baseIndex,
        stage,
        NodeId.getGroup(stage).stream().map(health::getCondition).toList());
    rewindCount++;
    lastRecoverableNs = nowNs;
    return new Rewind(Math.max(state.getEpoch(), health.getEpoch()) + 1, baseIndex);
  }

  /** Returns null while any stage lacks a responsive majority: a replay could not advance. */
  private static @Nullable Role findStageToRebuild(ClusterHealth health) {
    Role result = null;
    for (Role stage : Role.STAGES) {
      if (health.countNodes(stage, NodeCondition.UNRESPONSIVE) >= NodeId.MAJORITY) {
        return null;
      }
      boolean needsState =
          health.countNodes(stage, NodeCondition.EMPTY) > 0
              || health.countNodes(stage, NodeCondition.DISPUTED) > 0;
      if (result == null && needsState && countRecoverable(stage, health) < NodeId.MAJORITY) {
        result = stage;
      }
    }
    return result;
  }

  private static int countRecoverable(Role stage, ClusterHealth health) {
    int replicaCount = 0;
    for (NodeId node : NodeId.getGroup(stage)) {
      NodeCondition condition = health.getCondition(node);
      boolean withinTimeout =
          condition == NodeCondition.UNRESPONSIVE && health.getFault(node) == EjectionCause.NONE;
      if (condition.isProgressing() || withinTimeout) {
        replicaCount++;
      }
    }
    return replicaCount;
  }

  private static boolean isCheckpointHeld(Role stage, long index, ClusterHealth health) {
    return NodeId.getGroup(stage).stream()
        .anyMatch(node -> health.getStoredCheckpoint(node).index() >= index);
  }
}
