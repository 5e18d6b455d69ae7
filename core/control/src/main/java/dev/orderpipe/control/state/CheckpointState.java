package dev.orderpipe.control.state;

import dev.orderpipe.control.state.ControlRecord.CheckpointStable;
import dev.orderpipe.io.Invariants;
import java.nio.ByteBuffer;

/** The part of the {@link SequencerState} that concerns checkpoints. */
public final class CheckpointState {
  private long newestIndex;
  private long newestLogDigest;
  private long recordsSinceNewest;
  private StableCheckpoint stable = StableCheckpoint.INITIAL;
  private StableCheckpoint fallback = StableCheckpoint.INITIAL;

  CheckpointState() {}

  /** Returns the index of the newest checkpoint, stable or not. */
  public long getNewestIndex() {
    return newestIndex;
  }

  /** Returns the number of records after the newest checkpoint, except {@link CheckpointStable}. */
  public long getRecordsSinceNewest() {
    return recordsSinceNewest;
  }

  /** Returns the checkpoint that a replica without state loads. */
  public StableCheckpoint getStable() {
    return stable;
  }

  /** Returns the checkpoint that was the stable one before. The log is kept from the older one. */
  public StableCheckpoint getFallback() {
    return fallback;
  }

  void addRecords(long recordCount) {
    recordsSinceNewest += recordCount;
  }

  void setNewest(long index, long logDigest, long recordCount) {
    newestIndex = index;
    newestLogDigest = logDigest;
    recordsSinceNewest = recordCount;
  }

  void setStable(StableCheckpoint stable, StableCheckpoint fallback) {
    this.stable = stable;
    this.fallback = fallback;
  }

  void applyStable(CheckpointStable record) {
    Invariants.check(
        record.checkpointIndex() == newestIndex,
        "only the newest checkpoint becomes stable",
        record.checkpointIndex(),
        newestIndex);
    setStable(new StableCheckpoint(newestIndex, newestLogDigest, record.digests()), stable);
  }

  void applyRewind(long baseIndex) {
    if (baseIndex != stable.index()) {
      // A swap keeps the other checkpoint usable, in case a node that holds it returns.
      setStable(/* stable= */ fallback, /* fallback= */ stable);
    }
    Invariants.check(
        baseIndex == stable.index(),
        "an epoch starts at a stable checkpoint",
        baseIndex,
        stable.index());
  }

  /** Makes the newest checkpoint, which has {@code digests}, the stable one and the fallback. */
  void retainOnlyNewest(StageDigests digests) {
    stable = new StableCheckpoint(newestIndex, newestLogDigest, digests);
    fallback = stable;
  }

  void writeTo(ByteBuffer output) {
    output.putLong(newestIndex).putLong(newestLogDigest).putLong(recordsSinceNewest);
    stable.writeTo(output);
    fallback.writeTo(output);
  }

  void readFrom(ByteBuffer input) {
    setNewest(input.getLong(), input.getLong(), input.getLong());
    setStable(StableCheckpoint.readFrom(input), StableCheckpoint.readFrom(input));
  }
}
