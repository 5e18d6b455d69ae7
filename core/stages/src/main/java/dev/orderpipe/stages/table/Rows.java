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

  /** Two words that are further apart than a cache line could have a third line between them. */
  final long loadDistance;

  // All bits are set if the column is part of the key.
  private final long secondKeyMask;
  private final long thirdKeyMask;

  Rows(TableMemory memory, int keyColumnCount, int columnCount) {
    super(memory, (1 + columnCount) * Long.BYTES);
    this.columnCount = columnCount;
    loadDistance = Math.min(unitBytes - Long.BYTES, CACHE_LINE_BYTES);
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
}
