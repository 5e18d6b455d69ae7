package dev.orderpipe.replica.stage;

import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;

/** Sees everything that a {@link BatchApplier} applies. For checkers outside the product. */
public interface ApplyObserver {
  ApplyObserver NONE = new ApplyObserver() {};

  /** Any earlier state was discarded, and the next batch follows {@code position}. */
  default void onStateLoaded(StreamPosition position) {}

  /**
   * Is called for each record after its whole batch was applied. {@code input} is on that record,
   * and must not be moved.
   */
  default void onRecordApplied(BatchReader input, long stageDigest) {}

  /** Follows {@link #onBatchApplied}. */
  default void onOutputWritten(BatchWriter output) {}

  default void onBatchApplied(long index, long inputDigest, long outputDigest) {}
}
