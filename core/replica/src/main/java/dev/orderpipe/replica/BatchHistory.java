package dev.orderpipe.replica;

import dev.orderpipe.replica.stage.StreamPosition;
import java.util.SortedMap;
import java.util.TreeMap;

/** The last sequence number, digests and stamp of the {@value #CAPACITY} newest applied batches. */
final class BatchHistory {
  static final int CAPACITY = 4096;

  /**
   * Replicas sample the newest multiple of each interval, so that two of them share a sample both
   * when they are close together and when one lags.
   */
  private static final int[] SAMPLE_INTERVALS = {1, 16, 128, 1024};

  static final int SAMPLE_COUNT = SAMPLE_INTERVALS.length;

  private final long[] sequences = new long[CAPACITY];
  private final long[] inputDigests = new long[CAPACITY];
  private final long[] outputDigests = new long[CAPACITY];
  private final long[] timestampsMicros = new long[CAPACITY];
  private long startIndex;
  private long lastIndex;

  /** Discards everything but {@code position}. */
  void resetTo(StreamPosition position) {
    startIndex = position.index();
    addBatch(
        position.index(), position.sequence(), position.inputDigest(), position.outputDigest(), 0);
  }

  void addBatch(
      long index, long sequence, long inputDigest, long outputDigest, long timestampMicros) {
    lastIndex = index;
    sequences[getSlot(index)] = sequence;
    inputDigests[getSlot(index)] = inputDigest;
    outputDigests[getSlot(index)] = outputDigest;
    timestampsMicros[getSlot(index)] = timestampMicros;
  }

  boolean contains(long index) {
    return index >= startIndex && index > lastIndex - CAPACITY && index <= lastIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  long getSequence(long index) {
    return sequences[getSlot(index)];
  }

  long getTimestampMicros(long index) {
    return timestampsMicros[getSlot(index)];
  }

  long getInputDigest(long index) {
    return inputDigests[getSlot(index)];
  }

  long getOutputDigest(long index) {
    return outputDigests[getSlot(index)];
  }

  /** Returns the batch index of a sample, or 0 if that batch precedes the loaded state. */
  long getSampleIndex(int sample) {
    long index = lastIndex - lastIndex % SAMPLE_INTERVALS[sample];
    return contains(index) ? index : 0;
  }

  /** Returns the output digests, by sequence number, at each sample and at its predecessor. */
  SortedMap<Long, Long> getStatusDigests() {
    SortedMap<Long, Long> digests = new TreeMap<>();
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      long newestIndex = getSampleIndex(sample);
      for (long index : new long[] {newestIndex, newestIndex - SAMPLE_INTERVALS[sample]}) {
        if (index > 0 && contains(index)) {
          digests.put(getSequence(index), getOutputDigest(index));
        }
      }
    }
    return digests;
  }

  private static int getSlot(long index) {
    return (int) (index & (CAPACITY - 1));
  }
}
