package dev.orderpipe.stages.table;

import dev.orderpipe.storage.block.RawMemory;

/**
 * The memory of a {@link LongTable}. A row has a stamp, which only {@link TableCapture} uses, and
 * then its columns. Its <i>address</i> is that of the stamp, and row 0 starts a cache line.
 */
class Rows extends Slabs {
  /** One long has a bit for each row of a segment, and a shift by a row selects that bit. */
  static final int SEGMENT_ROWS = Long.SIZE;

  /** With the stamp, two cache lines. */
  static final int MAX_COLUMN_COUNT = 15;

  /** The column of the stamp. */
  static final int STAMP = -1;

  private static final int CACHE_LINE_BYTES = 64;

  private final int columnCount;

  // All bits are set if the column is part of the key.
  private final long secondKeyMask;
  private final long thirdKeyMask;

  Rows(TableMemory memory, int keyColumnCount, int columnCount) {
    super(memory, (1 + columnCount) * Long.BYTES);
    this.columnCount = columnCount;
    secondKeyMask = keyColumnCount > 1 ? -1 : 0;
    thirdKeyMask = keyColumnCount > 2 ? -1 : 0;
  }

  static long getColumnAddress(long rowAddress, int column) {
    return rowAddress + (column + 1L) * Long.BYTES;
  }

  static long getColumn(long rowAddress, int column) {
    return RawMemory.getLong(rowAddress + (column + 1L) * Long.BYTES);
  }

  static void putColumn(long rowAddress, int column, long value) {
    RawMemory.putLong(rowAddress + (column + 1L) * Long.BYTES, value);
  }

  final int getColumnCount() {
    return columnCount;
  }

  final boolean hasKey(int row, long key, long secondKey, long thirdKey) {
    long address = getUnitAddress(row);
    // Two columns may end the slab, so the third is read only if it is part of the key.
    return ((getColumn(address, 0) ^ key)
            | ((getColumn(address, 1) ^ secondKey) & secondKeyMask)
            | ((getColumn(address, (int) thirdKeyMask & 2) ^ thirdKey) & thirdKeyMask))
        == 0;
  }

  /**
   * Reads the stamp and the first 8 columns of the first {@code count} of {@code rows}, so that
   * their cache misses overlap. The caller must store the result.
   */
  final long loadRows(int[] rows, int count) {
    // Two words that are further apart could have a third cache line between them.
    return loadWords(rows, count, 0, Math.min(unitBytes - Long.BYTES, CACHE_LINE_BYTES));
  }

  /** Completes {@link #loadRows} for rows with more columns. */
  final long loadRowEnds(int[] rows, int count) {
    return loadWords(rows, count, unitBytes - Long.BYTES, 0);
  }

  private long loadWords(int[] rows, int count, long offset, long distance) {
    long slabDirectory = directory;
    long rowBytes = unitBytes;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long address = getUnitAddress(slabDirectory, rowBytes, rows[i]) + offset;
      sum += RawMemory.getLong(address) + RawMemory.getLong(address + distance);
    }
    return sum;
  }
}
