package dev.orderpipe.stages.table;

/**
 * Collects locations in slabs, and then loads them into the processor cache. Java has no prefetch
 * instruction, but the shorter a loop is, the more of its cache misses overlap.
 */
final class SlabLoads {
  /** A slab's index above an offset in it. A row takes two. */
  private final long[] locations = new long[2 * RowPrefetcher.GROUP_SIZE];

  private int count;

  @SuppressWarnings("unused") // Keeps the compiler from removing the loads.
  private long sink;

  void addLocation(int slabIndex, int offset) {
    locations[count++] = ((long) slabIndex << Integer.SIZE) | offset;
  }

  /** Loads and removes all locations, each with the element that is {@code distance} after it. */
  void loadLocations(long[][] slabs, int distance) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long[] slab = slabs[(int) (locations[i] >>> Integer.SIZE)];
      int offset = (int) locations[i];
      sum += slab[offset] + slab[offset + distance];
    }
    sink = sum;
    count = 0;
  }
}
