package dev.orderpipe.stages.reply;

/**
 * The ends of the last applied batches. An index counts the batches since this state was loaded.
 */
final class RecentBatches {
  static final long NOT_FOUND = -1;

  private static final int CAPACITY = 1024;
  private static final int SMOOTHING_DIVISOR = 32;

  private final long[] lastSequences = new long[CAPACITY];
  private final long[] digests = new long[CAPACITY];
  private final long[] releaseTimesNs = new long[CAPACITY];
  private long endIndex;
  private long releasedEndIndex;
  private double meanRunCount;

  /** {@code digest} covers the earlier stages' digests, and every reply that a client may need. */
  void addBatch(long lastSequence, long digest, int runCount) {
    lastSequences[getPosition(endIndex)] = lastSequence;
    digests[getPosition(endIndex)] = digest;
    endIndex++;
    meanRunCount += (runCount - meanRunCount) / SMOOTHING_DIVISOR;
  }

  void recordRelease(long sequence, long nowNs) {
    releasedEndIndex = Math.max(releasedEndIndex, endIndex - CAPACITY);
    while (releasedEndIndex < endIndex && getLastSequence(releasedEndIndex) <= sequence) {
      releaseTimesNs[getPosition(releasedEndIndex++)] = nowNs;
    }
  }

  /** Returns the index of the oldest kept and released batch that ends after {@code sequence}. */
  long findReleasedBatchAfter(long sequence) {
    long low = Math.max(0, endIndex - CAPACITY);
    for (long high = releasedEndIndex; low < high; ) {
      long middle = (low + high) >>> 1;
      if (getLastSequence(middle) <= sequence) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < releasedEndIndex ? low : NOT_FOUND;
  }

  /** Returns the index of the released batch that ends exactly at {@code sequence}. */
  long findReleasedBatchAt(long sequence) {
    long index = findReleasedBatchAfter(sequence - 1);
    return index != NOT_FOUND && getLastSequence(index) == sequence ? index : NOT_FOUND;
  }

  long getLastSequence(long index) {
    return lastSequences[getPosition(index)];
  }

  long getDigest(long index) {
    return digests[getPosition(index)];
  }

  long getReleaseNs(long index) {
    return releaseTimesNs[getPosition(index)];
  }

  double getMeanRunCount() {
    return meanRunCount;
  }

  private static int getPosition(long index) {
    return (int) index & (CAPACITY - 1);
  }
}
