package dev.orderpipe.multicast;

import static dev.orderpipe.protocol.NodeId.GROUP_SIZE;

import java.util.Arrays;

/** The range of batches that each sender last announced. A restarted sender's range may fall. */
final class SenderRings {
  private final long[] oldestIndexes = new long[GROUP_SIZE];
  private final long[] highestIndexes = new long[GROUP_SIZE];

  /** Whether the sender has been silent since the last NAK to it. */
  private final boolean[] silent = new boolean[GROUP_SIZE];

  private long epoch;

  long getEpoch() {
    return epoch;
  }

  void startEpoch(long epoch) {
    this.epoch = epoch;
    Arrays.fill(oldestIndexes, 0);
    Arrays.fill(highestIndexes, 0);
  }

  void onMarks(int slot, long oldestIndex, long highestIndex) {
    oldestIndexes[slot] = oldestIndex;
    highestIndexes[slot] = highestIndex;
    silent[slot] = false;
  }

  void onBatch(int slot, long index) {
    onMarks(slot, oldestIndexes[slot], Math.max(highestIndexes[slot], index));
  }

  void onNakSent(int slot) {
    silent[slot] = true;
  }

  boolean isSilent(int slot) {
    return silent[slot];
  }

  boolean contains(int slot, long index) {
    return index >= oldestIndexes[slot] && index <= highestIndexes[slot];
  }

  boolean containsInAnySlot(long index) {
    return contains(0, index) || contains(1, index) || contains(2, index);
  }

  long getHighestIndex(int slot) {
    return highestIndexes[slot];
  }

  long getHighestIndex() {
    return Math.max(highestIndexes[0], Math.max(highestIndexes[1], highestIndexes[2]));
  }

  /** Returns the number of senders whose ring starts after {@code index}. */
  int countEvictions(long index) {
    int count = 0;
    for (long oldestIndex : oldestIndexes) {
      count += oldestIndex > index ? 1 : 0;
    }
    return count;
  }
}
