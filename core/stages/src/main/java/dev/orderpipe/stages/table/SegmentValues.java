package dev.orderpipe.stages.table;

import java.util.ArrayList;
import java.util.List;

/** One long per segment of a table, initially 0, in arrays that stay small; see {@link Slabs}. */
final class SegmentValues {
  private static final int ARRAY_LENGTH = 1024;

  private final List<long[]> arrays = new ArrayList<>();

  long getValue(int segment) {
    return getArray(segment)[segment % ARRAY_LENGTH];
  }

  void setValue(int segment, long value) {
    getArray(segment)[segment % ARRAY_LENGTH] = value;
  }

  private long[] getArray(int segment) {
    while (arrays.size() <= segment / ARRAY_LENGTH) {
      arrays.add(new long[ARRAY_LENGTH]);
    }
    return arrays.get(segment / ARRAY_LENGTH);
  }
}
