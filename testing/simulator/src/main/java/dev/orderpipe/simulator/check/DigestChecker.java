package dev.orderpipe.simulator.check;

import dev.orderpipe.protocol.NodeId;
import org.agrona.collections.LongArrayList;

/** Checks that the replicas of one stage compute the same digest at every sequence number. */
final class DigestChecker {
  /** By sequence number; the entry at 0 is the initial digest. */
  private final LongArrayList digests = new LongArrayList();

  private long comparisonCount;

  DigestChecker() {
    digests.addLong(0);
  }

  /** Returns whether no replica has reported {@code sequence} before. */
  boolean checkDigest(NodeId replica, long sequence, long digest) {
    if (sequence == digests.size()) {
      digests.addLong(digest);
      return true;
    } else if (sequence < digests.size() && digests.getLong((int) sequence) == digest) {
      comparisonCount++;
      return false;
    } else {
      throw new CheckFailure(
          DigestChecker.class,
          replica + " has another digest at sequence " + sequence + " than was computed before");
    }
  }

  long getComparisonCount() {
    return comparisonCount;
  }
}
