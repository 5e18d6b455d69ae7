package dev.orderpipe.multicast;

import java.util.Arrays;

/**
 * Finds how far the batches that a receiver has consumed are committed. The log's digests are
 * chained, so a commit covers a batch with its index and log digest, and all before it. The commit
 * and the batch can arrive in either order. Batches that were computed from a lost entry never
 * match.
 */
final class CommitMatcher {
  /** A commit that is further ahead of its batch is covered by the origin of a later one. */
  private static final int CAPACITY = 1024;

  // By index modulo CAPACITY.
  private final long[] commitDigests = new long[CAPACITY];
  private final long[] consumedDigests = new long[CAPACITY];

  private long consumedIndex;
  private long committedIndex;

  /** Continues after the batch at {@code index}, which is committed. */
  void reset(long index) {
    consumedIndex = index;
    committedIndex = index;
    Arrays.fill(consumedDigests, 0);
  }

  void recordCommit(long index, long digest) {
    if (index > consumedIndex) {
      if (index - consumedIndex <= CAPACITY) {
        commitDigests[getPosition(index)] = digest;
      }
    } else if (consumedDigests[getPosition(index)] == digest) {
      committedIndex = Math.max(committedIndex, index);
    }
  }

  void recordBatch(long index, BatchOrigin origin) {
    consumedIndex = index;
    consumedDigests[getPosition(index)] = origin.getLogDigest();
    boolean isCommitted = commitDigests[getPosition(index)] == origin.getLogDigest();
    committedIndex = Math.max(committedIndex, isCommitted ? index : origin.getCommitIndex());
  }

  long getCommittedIndex() {
    return committedIndex;
  }

  private static int getPosition(long index) {
    return Math.floorMod(index, CAPACITY);
  }
}
