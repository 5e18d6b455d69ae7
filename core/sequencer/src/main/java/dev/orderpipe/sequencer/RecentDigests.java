package dev.orderpipe.sequencer;

import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The log's digest after the last batch, and after recent batches that all members choose alike.
 */
final class RecentDigests {
  /** Each sample is the latest batch whose index is a multiple of its stride. */
  private static final int[] STRIDES = {1, 16, 256, 4096, 65_536};

  private final long[] sequences = new long[STRIDES.length];
  private final long[] digests = new long[STRIDES.length];

  void recordBatch(long index, long lastSequence, long digest) {
    for (int i = 0; i < STRIDES.length && index % STRIDES[i] == 0; i++) {
      sequences[i] = lastSequence;
      digests[i] = digest;
    }
  }

  SortedMap<Long, Long> getDigestsBySequence() {
    SortedMap<Long, Long> result = new TreeMap<>();
    for (int i = 0; i < STRIDES.length && sequences[i] != 0; i++) {
      result.put(sequences[i], digests[i]);
    }
    return result;
  }
}
