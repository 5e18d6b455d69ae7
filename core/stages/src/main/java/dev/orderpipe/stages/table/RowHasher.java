package dev.orderpipe.stages.table;

import dev.orderpipe.protocol.BatchDigest;
import java.util.Arrays;

/** Computes the terms of a table's content hash, which is the weighted sum of all its values. */
final class RowHasher {
  /** 2^64 divided by the golden ratio. */
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final Segments segments;
  private final long[] columnSeeds;

  RowHasher(int tableId, Segments segments) {
    this.segments = segments;
    columnSeeds = new long[segments.getColumnCount()];
    Arrays.setAll(
        columnSeeds, column -> BatchDigest.HASHER.hashIntIntIntToLong(tableId, column, 0));
  }

  /** The weight is odd, so the product loses no bit of {@code value}. */
  long hashValue(int row, int column, long value) {
    long input = segments.getKey(row) ^ columnSeeds[column];
    return value * ((Math.multiplyHigh(input, MULTIPLIER) ^ (input * MULTIPLIER)) | 1);
  }

  long hashRow(int row) {
    long hash = 0;
    for (int column = 0; column < columnSeeds.length; column++) {
      hash += hashValue(row, column, segments.getValue(row, column));
    }
    return hash;
  }
}
