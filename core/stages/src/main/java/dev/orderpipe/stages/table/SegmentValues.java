package dev.orderpipe.stages.table;

/**
 * One long per segment of a table, initially 0. One array would exceed the limit of {@link Slabs}.
 */
final class SegmentValues {
  private static final int SLAB_LENGTH = 1024;

  private final Slabs slabs = new Slabs(SLAB_LENGTH);

  long getValue(int segment) {
    return getSlab(segment)[segment % SLAB_LENGTH];
  }

  void setValue(int segment, long value) {
    getSlab(segment)[segment % SLAB_LENGTH] = value;
  }

  private long[] getSlab(int segment) {
    slabs.requireSlab(segment / SLAB_LENGTH);
    return slabs.getSlab(segment / SLAB_LENGTH);
  }
}
