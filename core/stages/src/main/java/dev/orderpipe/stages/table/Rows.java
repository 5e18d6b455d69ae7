package dev.orderpipe.stages.table;

/**
 * The memory of a {@link LongTable}. A row is identified by its location in these slabs. It has a
 * stamp, which only {@link TableCapture} uses, and then its columns. Each slab ends with two masks
 * of changed rows per <i>segment</i> of {@link #SEGMENT_ROWS} rows.
 *
 * <p>The sizes of the slabs determine the locations, so they are part of the snapshot format.
 */
class Rows extends Slabs {
  /** One long has a bit for each row of a segment, and a shift by a row selects that bit. */
  static final int SEGMENT_ROWS = Long.SIZE;

  static final int SMALL_SLAB_ROWS = 2048;
  static final int LARGE_SLAB_ROWS = 1 << UNIT_INDEX_BITS;

  /** Keeps a small slab within 256 KB. */
  static final int MAX_COLUMN_COUNT = 14;

  /** The stamp's offset from column 0. */
  static final int STAMP = -1;

  private static final int WORDS_PER_CACHE_LINE = 8;
  private static final int SEGMENT_SHIFT = Integer.numberOfTrailingZeros(SEGMENT_ROWS);

  private final int width;

  // All bits are set if the column is part of the key.
  private final long secondKeyMask;
  private final long thirdKeyMask;

  Rows(int keyColumnCount, int columnCount) {
    super(
        SMALL_SLAB_ROWS,
        LARGE_SLAB_ROWS,
        rowCount -> rowCount * (1 + columnCount) + 2 * (rowCount / SEGMENT_ROWS));
    width = 1 + columnCount;
    secondKeyMask = keyColumnCount > 1 ? -1 : 0;
    thirdKeyMask = keyColumnCount > 2 ? -1 : 0;
  }

  final int getColumnCount() {
    return width - 1;
  }

  /** Returns the offset of column 0 of {@code row} in its slab. */
  final int getOffset(int row) {
    return getUnitIndex(row) * width + 1;
  }

  /** Returns the offset of the mask that has the bit of {@code row}. {@code parity} is 0 or 1. */
  static int getMaskOffset(long[] slab, int row, int parity) {
    return slab.length - 1 - parity - 2 * (getUnitIndex(row) >>> SEGMENT_SHIFT);
  }

  final boolean hasKey(int row, long key, long secondKey, long thirdKey) {
    long[] slab = getSlab(row);
    int offset = getOffset(row);
    return ((slab[offset] ^ key)
            | ((slab[offset + 1] ^ secondKey) & secondKeyMask)
            | ((slab[offset + 2] ^ thirdKey) & thirdKeyMask))
        == 0;
  }

  /**
   * Reads the stamp and the first 8 columns of the first {@code count} of {@code rows}, or of row 0
   * for a negative one, so that their cache misses overlap. The caller must store the result.
   */
  final long loadRows(int[] rows, int count) {
    // Two words that are further apart could have a third cache line between them.
    return loadWords(rows, count, 0, Math.min(width - 1, WORDS_PER_CACHE_LINE));
  }

  /** Completes {@link #loadRows} for rows with more columns. */
  final long loadRowEnds(int[] rows, int count) {
    return loadWords(rows, count, width - 1, 0);
  }

  private long loadWords(int[] rows, int count, int firstWord, int distance) {
    long[][] slabs = getAllSlabs();
    int width = this.width;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i] & ~(rows[i] >> (Integer.SIZE - 1));
      long[] slab = slabs[row >>> UNIT_INDEX_BITS];
      int offset = (row & (LARGE_SLAB_ROWS - 1)) * width + firstWord;
      sum += slab[offset] + slab[offset + distance];
    }
    return sum;
  }
}
