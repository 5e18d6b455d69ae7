package dev.orderpipe.sequencer.stream;

import dev.orderpipe.control.health.StageProgress;

/** Limits the part of a stream that its consumers have not applied. */
public final class FlowWindow {
  private final WindowSize size;

  /** The stream's total length through each recent index. Only differences have a meaning. */
  private final long[] totalBytes;

  public FlowWindow(WindowSize size) {
    this.size = size;
    totalBytes = new long[4 * Integer.highestOneBit(size.batches())];
  }

  /** Records the length of a batch. Recording it again has no effect. */
  public void recordBatch(long index, int length) {
    totalBytes[getPosition(index)] = totalBytes[getPosition(index - 1)] + length;
  }

  /** Returns whether one more batch, of any length, may follow {@code lastIndex}. */
  public boolean isOpen(long lastIndex, long appliedIndex) {
    if (appliedIndex == StageProgress.UNKNOWN_INDEX || lastIndex - appliedIndex >= size.batches()) {
      return false;
    }
    return appliedIndex >= lastIndex
        || totalBytes[getPosition(lastIndex)] - totalBytes[getPosition(appliedIndex)]
            < size.bytes();
  }

  private int getPosition(long index) {
    return (int) index & (totalBytes.length - 1);
  }
}
