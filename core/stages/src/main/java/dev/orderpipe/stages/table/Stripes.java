package dev.orderpipe.stages.table;

/**
 * Selects the segments that a snapshot file holds in full, besides the changed rows. Segment {@code
 * s} is in stripe {@code s % COUNT}, and a set of stripes is a bit mask.
 *
 * <p>Every stripe has its turn within {@link #COUNT} checkpoints, which bounds the chain without a
 * periodic full snapshot. The selection has no state, so all replicas write the same files.
 */
final class Stripes {
  static final int COUNT = Integer.SIZE;
  static final int ALL = -1;

  private Stripes() {}

  /**
   * Returns stripes that hold at least {@code changedSize} of {@code totalSize}. So a chain has
   * about twice the size of the tables, however many rows change.
   */
  static int selectStripes(long checkpointNumber, long changedSize, long totalSize) {
    int stride = Integer.highestOneBit(Math.clamp(totalSize / Math.max(1, changedSize), 1, COUNT));
    int stripes = 0;
    for (int offset = 0; offset < COUNT; offset += stride) {
      stripes |= 1 << (checkpointNumber + offset);
    }
    return stripes;
  }

  /**
   * Returns the stripes that had their turn after {@code previousNumber}, through {@code number}.
   */
  static int getDueStripes(long previousNumber, long number) {
    long count = Math.min(COUNT, number - previousNumber);
    return Integer.rotateLeft((int) ((1L << count) - 1), (int) (previousNumber + 1));
  }

  static boolean containsSegment(int stripes, int segment) {
    return (stripes & (1 << segment)) != 0;
  }
}
