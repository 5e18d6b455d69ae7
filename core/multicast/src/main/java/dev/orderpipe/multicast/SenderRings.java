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

  void onMarks(int replicaIndex, long oldestIndex, long highestIndex) {
    oldestIndexes[replicaIndex] = oldestIndex;
    highestIndexes[replicaIndex] = highestIndex;
    silent[replicaIndex] = false;
  }

  void onBatch(int replicaIndex, long index) {
    onMarks(
        replicaIndex, oldestIndexes[replicaIndex], Math.max(highestIndexes[replicaIndex], index));
  }

  void onNakSent(int replicaIndex) {
    silent[replicaIndex] = true;
  }

  boolean isSilent(int replicaIndex) {
    return silent[replicaIndex];
  }

  boolean contains(int replicaIndex, long index) {
    return index >= oldestIndexes[replicaIndex] && index <= highestIndexes[replicaIndex];
  }

  boolean containsInAnySlot(long index) {
    return contains(0, index) || contains(1, index) || contains(2, index);
  }

  long getHighestIndex(int replicaIndex) {
    return highestIndexes[replicaIndex];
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
