package dev.orderpipe.stages.table;

import java.util.Arrays;

/**
 * Memory that grows by arrays of equal length, so that growth copies no content. No array exceeds
 * 256 KB, because ZGC would commit 32 MB for it in the allocating thread.
 */
final class Slabs {
  /** Doubling this reaches 30,720 references before the array exceeds 256 KB. */
  private static final int INITIAL_CAPACITY = 15;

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

  /** Like {@link #getSlab}, for a worker. */
  long[] getPublishedSlab(int index) {
    return publishedSlabs[index];
  }

  /** Ensures that the slab at {@code index} and its predecessors exist. */
  void requireSlab(int index) {
    requiredCount = Math.max(requiredCount, index + 1);
    while (allocatedCount < requiredCount) {
      addSlab(allocateSlab());
    }
  }

  /** Returns whether the next growth would have to allocate. */
  boolean needsSpareSlab() {
    return allocatedCount == requiredCount;
  }

  /** Thread-safe. The page faults take up to 0.5 ms on a virtual machine. */
  long[] allocateSlab() {
    return new long[slabLength];
  }

  void addSlab(long[] slab) {
    if (allocatedCount == slabs.length) {
      slabs = Arrays.copyOf(slabs, 2 * allocatedCount);
    }
    slabs[allocatedCount++] = slab;
    publishedSlabs = slabs;
  }
}
