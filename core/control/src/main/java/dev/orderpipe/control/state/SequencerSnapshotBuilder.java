package dev.orderpipe.control.state;

import dev.orderpipe.control.state.ControlRecord.OpenOrderLimit;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.record.EjectionCause;
import dev.orderpipe.protocol.slot.SlotTable;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link SequencerState} snapshot from plain values. What is not set is as in a new log.
 * The first leader logs the boundaries, the current day and the limit on undated IDs.
 */
public final class SequencerSnapshotBuilder {
  private final SequencerState state = new SequencerState();

  /** {@code lastLegacyIndex} is the entry of an earlier release that the snapshot follows. */
  public SequencerSnapshotBuilder(long lastLegacyIndex, long lastSequence, int epoch) {
    state.setLastLegacyIndex(lastLegacyIndex);
    state.setPosition(lastSequence, epoch);
  }

  /** Sets the newest checkpoint, stable or not, and the number of records after it. */
  public SequencerSnapshotBuilder setNewestCheckpoint(
      long index, long logDigest, long recordCount) {
    state.getCheckpoints().setNewest(index, logDigest, recordCount);
    return this;
  }

  public SequencerSnapshotBuilder setStableCheckpoints(
      StableCheckpoint stable, StableCheckpoint fallback) {
    state.getCheckpoints().setStable(stable, fallback);
    return this;
  }

  /** {@code settings} is null if the log has no {@code Configure} yet. */
  public SequencerSnapshotBuilder setSettings(
      boolean testCluster, @Nullable PartitionSettings settings, OpenOrderLimit limit) {
    state.setSettings(testCluster, settings, limit);
    return this;
  }

  public SequencerSnapshotBuilder setSlotTable(SlotTable table) {
    state.setSlotTable(table);
    return this;
  }

  public SequencerSnapshotBuilder setMember(
      NodeId node, EjectionCause cause, int ejectionCount, long readmittedMicros) {
    state.getMembership().setMember(node, cause, ejectionCount, readmittedMicros);
    return this;
  }

  public SequencerSnapshotBuilder setSession(
      int sessionId, Session session, long nextRequestNumber) {
    state.getSessions().setSession(sessionId, session, nextRequestNumber);
    return this;
  }

  /** Sets the highest number of a closed operator session whose ID has been reused. */
  public SequencerSnapshotBuilder setOverwrittenOperatorNumber(long sessionNumber) {
    state.getSessions().setOverwrittenOperatorNumber(sessionNumber);
    return this;
  }

  /** Returns an argument for {@link SequencerState#restoreSnapshot}. */
  public byte[] buildSnapshot() {
    return state.createSnapshot();
  }
}
