package dev.orderpipe.replica;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.control.ClusterStateDecoder;
import dev.orderpipe.protocol.record.EjectionCause;
import dev.orderpipe.replica.snapshot.CheckpointId;
import dev.orderpipe.replica.snapshot.Retention;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The newest committed state that any sequencer has announced to this replica. */
final class ClusterView {
  private final EjectionCause[] ejectionCauses = new EjectionCause[NodeId.COUNT];
  private final int stageIndex;
  private final long minFreeBytesForPins;
  private final PinnedCheckpoints pinned;
  private long viewNumber;
  private long commitIndex;
  private boolean available;
  private boolean hasEjectedNode;
  private int epoch;
  private CheckpointId stableCheckpoint = CheckpointId.INITIAL;
  private CheckpointId orderCheckpoint = CheckpointId.INITIAL;
  private long fallbackIndex;
  private long checkpointIndex;
  private boolean standby;

  ClusterView(Role stage, PinnedCheckpoints pinned, long minFreeDiskBytes) {
    // Pinned checkpoints are deleted before a low disk would refuse orders.
    minFreeBytesForPins = 2 * minFreeDiskBytes;
    this.pinned = pinned;
    stageIndex = Role.STAGES.indexOf(stage);
    Arrays.fill(ejectionCauses, EjectionCause.NONE);
  }

  /** Adopts {@code state} unless it is invalid, or older than the current one. */
  void updateFrom(ClusterStateDecoder state) {
    if (state.commitIndex() < commitIndex || !hasKnownCauses(state)) {
      return;
    }
    viewNumber = Math.max(viewNumber, state.view());
    commitIndex = state.commitIndex();
    available = state.available() != 0;
    updateOrderCheckpoint(state);
    epoch = Math.max(epoch, state.epoch());
    checkpointIndex = state.checkpointIndex();
    standby = state.standby() != 0;
    fallbackIndex = state.fallbackIndex();

    if (state.stableIndex() != stableCheckpoint.index()) {
      stableCheckpoint =
          CheckpointId.ofStage(
              stageIndex, state.stableIndex(), state.stableLogDigest(), state::stableDigests);
    }
    hasEjectedNode = false;
    for (int i = 0; i < NodeId.COUNT; i++) {
      ejectionCauses[i] = EjectionCause.get(state.ejectionCauses(i));
      hasEjectedNode |= ejectionCauses[i] != EjectionCause.NONE;
    }
  }

  /** Each sequencer derives it from the reports that it has received, so the newest is kept. */
  private void updateOrderCheckpoint(ClusterStateDecoder state) {
    if (stageIndex == 0
        && (state.epoch() > epoch || state.orderCheckpointIndex() > orderCheckpoint.index())) {
      orderCheckpoint =
          new CheckpointId(
              state.orderCheckpointIndex(),
              state.orderCheckpointInputDigest(),
              state.orderCheckpointOutputDigest());
    }
  }

  private static boolean hasKnownCauses(ClusterStateDecoder state) {
    for (int i = 0; i < NodeId.COUNT; i++) {
      if (Byte.toUnsignedInt(state.ejectionCauses(i)) > EjectionCause.OUTBOUND_LOSS.value()) {
        return false;
      }
    }
    return true;
  }

  long getViewNumber() {
    return viewNumber;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  boolean isAvailable() {
    return available;
  }

  /** Returns 0 until a sequencer has announced its state. */
  int getEpoch() {
    return epoch;
  }

  boolean isStandby() {
    return standby;
  }

  /** Returns whether the checkpoint at {@code index} is stable, or can still become so. */
  boolean isUsefulCheckpoint(long index) {
    return index == stableCheckpoint.index()
        || index >= Math.max(checkpointIndex, stableCheckpoint.index());
  }

  CheckpointId getStableCheckpoint() {
    return stableCheckpoint;
  }

  /**
   * Returns the newest checkpoint that two replicas computed from confirmed input. For the order
   * stage, whose input is the committed log, it need not be stable yet.
   */
  CheckpointId getNewestCheckpoint() {
    return available && orderCheckpoint.index() > stableCheckpoint.index()
        ? orderCheckpoint
        : stableCheckpoint;
  }

  Retention createRetention() {
    return new Retention(
        stableCheckpoint.index(),
        fallbackIndex,
        commitIndex,
        pinned.listIndexes(),
        minFreeBytesForPins);
  }

  boolean hasEjectedNode() {
    return hasEjectedNode;
  }

  boolean isEjected(NodeId node) {
    return ejectionCauses[node.index()] != EjectionCause.NONE;
  }

  boolean isEjectedForSilence(NodeId node) {
    return ejectionCauses[node.index()] == EjectionCause.SILENCE;
  }

  List<NodeStatus.Ejection> listEjections() {
    return NodeId.ALL.stream()
        .filter(this::isEjected)
        .map(
            node ->
                new NodeStatus.Ejection(
                    node, ejectionCauses[node.index()].name().toLowerCase(Locale.ROOT)))
        .toList();
  }
}
