package dev.orderpipe.consensus;

import dev.orderpipe.protocol.NodeId;
import java.util.Arrays;

/**
 * Limits a leader's uncommitted entries by additive increase and multiplicative decrease, so that
 * it does not send faster than the network delivers. Only a loss that delays the commit shrinks it:
 * one lossy follower must not slow the group down.
 */
final class CongestionWindow {
  static final int MIN_ENTRIES = 16;
  static final int MAX_ENTRIES = 8192;

  private static final double DECREASE_FACTOR = 0.6;
  private static final double INCREASE_PER_ROUND_TRIP = 0.25;

  /** By slot: the first index of the latest repair request. */
  private final long[] lostIndexes = new long[NodeId.GROUP_SIZE];

  private double maxEntries = MAX_ENTRIES;

  /** The entries through this index were sent before the latest decrease. */
  private long decreaseIndex;

  boolean isOpen(long commitIndex, long lastIndex) {
    return lastIndex - commitIndex < (int) maxEntries;
  }

  void recordAppend() {
    maxEntries = Math.min(maxEntries + INCREASE_PER_ROUND_TRIP / maxEntries, MAX_ENTRIES);
  }

  /**
   * Returns whether the window shrank, because all {@code followerCount} followers lack an entry.
   */
  boolean recordLoss(
      int slot, long lostIndex, int followerCount, long commitIndex, long lastIndex) {
    lostIndexes[slot] = lostIndex;
    int blockedCount = 0;
    for (long index : lostIndexes) {
      blockedCount += index > Math.max(commitIndex, decreaseIndex) ? 1 : 0;
    }
    if (blockedCount < Math.max(1, followerCount)) {
      return false;
    }
    maxEntries =
        Math.max(
            MIN_ENTRIES,
            DECREASE_FACTOR * Math.min(maxEntries, (double) (lastIndex - commitIndex)));
    decreaseIndex = lastIndex;
    return true;
  }

  void reset() {
    Arrays.fill(lostIndexes, 0);
    decreaseIndex = 0;
    maxEntries = MAX_ENTRIES;
  }
}
