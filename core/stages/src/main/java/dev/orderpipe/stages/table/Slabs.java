package dev.orderpipe.stages.table;

import java.util.Arrays;

/**
 * Memory that grows by arrays of equal length, so that growth copies no content. No array exceeds
 * 256 KB, because ZGC would commit 32 MB for it in the allocating thread.
 */
final class Slabs {
  /** Doubling this reaches 30,720 references before the array exceeds 256 KB. */
  private static final int INITIAL_CAPACITY = 15;

  /** They last for over 50 ms at 400,000 requests/s, and take at most 4 MB. */
  private static final int MAX_SPARE_COUNT = 32;

  private final int slabLength;
  private long[][] slabs = new long[INITIAL_CAPACITY][];
  private volatile long[][] publishedSlabs = slabs;
  private int allocatedCount;
  private int requiredCount;

  Slabs(int slabLength) {
    this.slabLength = slabLength;
  }

  long[] getSlab(int index) {
    return slabs[index];
  }

  long[][] getAllSlabs() {
    return slabs;
  }

  /** Like {@link #getSlab}, for a worker. */
  long[] getPublishedSlab(int index) {
    return publishedSlabs[index];
  }

  /** Returns the highest index that has been required, or 0. */
  int getLastRequiredIndex() {
    return Math.max(0, requiredCount - 1);
  }

  /** Frees all slabs. No worker may be reading. */
  void releaseSlabs() {
    Arrays.fill(slabs, null);
    allocatedCount = 0;
    requiredCount = 0;
  }

  /** Ensures that the slab at {@code index} and its predecessors exist. */
  void requireSlab(int index) {
    requiredCount = Math.max(requiredCount, index + 1);
    while (allocatedCount < requiredCount) {
      addSlab(new long[slabLength]);
    }
  }

  /**
   * Returns how many spare slabs to add now, so that growth does not allocate. They are at most a
   * quarter of the required ones.
   */
  int countMissingSpares() {
    int targetCount = Math.clamp(requiredCount / 4, 1, MAX_SPARE_COUNT);
    int missingCount = requiredCount + targetCount - allocatedCount;
    return missingCount > targetCount / 4 ? missingCount : 0;
  }

  /** Thread-safe. When the heap grows, a slab takes up to 20 ms on a virtual machine. */
  long[][] allocateSlabs(int count) {
    long[][] spares = new long[count][];
    for (int i = 0; i < count; i++) {
      spares[i] = new long[slabLength];
    }
    return spares;
  }

  void addSlab(long[] slab) {
    if (allocatedCount == slabs.length) {
      slabs = Arrays.copyOf(slabs, 2 * allocatedCount);
    }
    slabs[allocatedCount++] = slab;
    publishedSlabs = slabs;
  }
}
