package dev.orderpipe.stages.table;

import dev.orderpipe.protocol.BatchDigest;
import java.util.Arrays;

/**
 * Computes the terms of a table's content hash, which is the weighted sum of all its values.
 * Thread-safe.
 */
final class RowHasher {
  /** 2^64 divided by the golden ratio. */
  static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final long[] columnSeeds;

  RowHasher(int tableId, int columnCount) {
    columnSeeds = new long[columnCount];
    Arrays.setAll(
        columnSeeds, column -> BatchDigest.HASHER.hashIntIntIntToLong(tableId, column, 0));
  }

  /** The weight is odd, so the product loses no bit of {@code value}. */
  long hashValue(long key, int column, long value) {
    long input = key ^ columnSeeds[column];
    return value * ((Math.multiplyHigh(input, MULTIPLIER) ^ (input * MULTIPLIER)) | 1);
  }

  /** Hashes the row whose key is at {@code offset}. */
  long hashRow(long[] source, int offset) {
    long hash = 0;
    for (int column = 0; column < columnSeeds.length; column++) {
      hash += hashValue(source[offset], column, source[offset + 1 + column]);
    }
    return hash;
  }
}
