package dev.orderpipe.storage.fill;

import dev.orderpipe.protocol.BatchDigest;
import java.nio.ByteBuffer;

/** The layout of a fill, in memory and in files: five little-endian longs. */
final class FillRows {
  static final int BYTES = 5 * Long.BYTES;

  private static final int KEY_LOW = Long.BYTES;
  private static final int SEQUENCE = 2 * Long.BYTES;
  private static final int QUANTITY = 3 * Long.BYTES;
  private static final int VALUE = 4 * Long.BYTES;

  private FillRows() {}

  static void putKey(ByteBuffer rows, int row, long keyHigh, long keyLow) {
    rows.putLong(row * BYTES, keyHigh).putLong(row * BYTES + KEY_LOW, keyLow);
  }

  static void putValues(ByteBuffer rows, int row, long sequence, long quantity, long value) {
    int offset = row * BYTES;
    rows.putLong(offset + SEQUENCE, sequence)
        .putLong(offset + QUANTITY, quantity)
        .putLong(offset + VALUE, value);
  }

  static long getKeyHigh(ByteBuffer rows, int row) {
    return rows.getLong(row * BYTES);
  }

  static long getSequence(ByteBuffer rows, int row) {
    return rows.getLong(row * BYTES + SEQUENCE);
  }

  /** A run has as many buckets as rows, and {@code runRowCount} is a power of two. */
  static int getBucket(long keyHigh, int runRowCount) {
    return (int) keyHigh & (runRowCount - 1);
  }

  static void addIfSelected(ByteBuffer rows, int row, FillQuery query, FillSum sum) {
    int offset = row * BYTES;
    if (getKeyHigh(rows, row) == query.keyHigh()
        && rows.getLong(offset + KEY_LOW) == query.keyLow()
        && getSequence(rows, row) > query.orderSequence()) {
      sum.addFill(rows.getLong(offset + QUANTITY), rows.getLong(offset + VALUE));
    }
  }

  static long hashRow(ByteBuffer rows, int row) {
    long hash = 0;
    for (int offset = row * BYTES; offset < (row + 1) * BYTES; offset += Long.BYTES) {
      hash = BatchDigest.HASHER.hashLongLongToLong(hash, rows.getLong(offset));
    }
    return hash;
  }
}
