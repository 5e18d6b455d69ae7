package dev.orderpipe.stages.table;

import java.util.stream.IntStream;

/**
 * The terms of a content hash, which is the sum of all values, each multiplied by a weight of its
 * row and one of its column. So a change needs only its difference, and a column of zeros, such as
 * one that a later version adds, changes no hash. The weights are odd, and lose no bit of a value.
 */
final class RowHasher {
  /** 2^64 divided by the golden ratio. */
  static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private static final long[] COLUMN_WEIGHTS =
      IntStream.range(0, Rows.MAX_COLUMN_COUNT).mapToLong(RowHasher::computeColumnWeight).toArray();

  private RowHasher() {}

  static long computeTableSalt(int tableId) {
    return ((long) (tableId + 1) << Integer.SIZE) * MULTIPLIER;
  }

  static long computeRowWeight(long tableSalt, int row) {
    return toWeight(tableSalt + row * MULTIPLIER);
  }

  /** Is short enough that both compilers reduce it to a constant. */
  static long computeColumnWeight(int column) {
    return toWeight((column + 1) * MULTIPLIER);
  }

  /** Returns the weighted sum of the columns from {@code offset}, without the row's weight. */
  static long sumColumns(long[] source, int offset, int columnCount) {
    long sum = 0;
    for (int column = 0; column < columnCount; column++) {
      sum += source[offset + column] * COLUMN_WEIGHTS[column];
    }
    return sum;
  }

  /** Like the other overload, for a row in a table. */
  static long sumColumns(long rowAddress, int columnCount) {
    long sum = 0;
    for (int column = 0; column < columnCount; column++) {
      sum += Rows.getColumn(rowAddress, column) * COLUMN_WEIGHTS[column];
    }
    return sum;
  }

  private static long toWeight(long product) {
    return (product ^ (product >>> 29)) | 1;
  }
}
