package dev.orderpipe.stages.table;

import java.util.Arrays;

/**
 * The memory of a {@link LongTable}: rows of a key and its values, in segments of {@link
 * #ROW_COUNT} rows. It grows in small slabs, so growth copies no row. A vacant row has the key 0.
 *
 * <p>Each slab starts with the headers of its segments. One array for all headers would outgrow
 * ZGC's small pages, and its allocation would then commit 32 MB on the polling thread.
 */
final class Segments {
  /** One long has a bit for each row of a segment, and a shift by a row index selects that bit. */
  static final int ROW_COUNT = Long.SIZE;

  private static final int SEGMENTS_PER_SLAB = 64;
  private static final int SLAB_SHIFT =
      Integer.numberOfTrailingZeros(SEGMENTS_PER_SLAB * ROW_COUNT);
  private static final int SLAB_ROW_MASK = (1 << SLAB_SHIFT) - 1;

  // The offsets of the header fields in a slab. Each field has one long per segment.
  private static final int OCCUPIED_MASK = 0;
  static final int UNCOPIED_MASK = SEGMENTS_PER_SLAB;
  static final int DEPTH = 2 * SEGMENTS_PER_SLAB;
  private static final int FIRST_ROW_OFFSET = 3 * SEGMENTS_PER_SLAB;

  private final int rowWidth;
  private long[][] slabs = new long[1][];
  private int slabCount;
  private int segmentCount;

  Segments(int columnCount) {
    rowWidth = 1 + columnCount;
  }

  static int getSegment(int row) {
    return row / ROW_COUNT;
  }

  int getCount() {
    return segmentCount;
  }

  int getColumnCount() {
    return rowWidth - 1;
  }

  /** Adds a segment of vacant rows, and returns its index. */
  int addSegment() {
    if (segmentCount == slabCount * SEGMENTS_PER_SLAB) {
      addSlab(allocateSlab());
    }
    while (getOccupiedMask(segmentCount) != 0) {
      clearRow(
          segmentCount * ROW_COUNT + Long.numberOfTrailingZeros(getOccupiedMask(segmentCount)));
    }
    return segmentCount++;
  }

  /** Returns whether less than half a slab is unused. */
  boolean needsSlab() {
    return slabCount * SEGMENTS_PER_SLAB - segmentCount < SEGMENTS_PER_SLAB / 2;
  }

  /** Thread-safe. The page faults take up to 0.5 ms on a virtual machine. */
  long[] allocateSlab() {
    return new long[FIRST_ROW_OFFSET + (rowWidth << SLAB_SHIFT)];
  }

  void addSlab(long[] slab) {
    if (slabCount == slabs.length) {
      slabs = Arrays.copyOf(slabs, 2 * slabCount);
    }
    slabs[slabCount++] = slab;
  }

  /** Removes all segments, and keeps their memory for reuse. */
  void clear() {
    segmentCount = 0;
  }

  /** Returns the number of segments in the slabs that hold the first {@code rowCount} rows. */
  static int countSlabSegments(int rowCount) {
    return Math.ceilDiv(rowCount, SEGMENTS_PER_SLAB * ROW_COUNT) * SEGMENTS_PER_SLAB;
  }

  /**
   * Moves all segments to the result. This object keeps only the slabs of the first {@code
   * sharedRowCount} rows, which both then share.
   */
  Segments detachSlabs(int sharedRowCount) {
    Segments detached = new Segments(getColumnCount());
    detached.slabs = slabs;
    detached.slabCount = slabCount;
    detached.segmentCount = segmentCount;
    slabCount = countSlabSegments(sharedRowCount) / SEGMENTS_PER_SLAB;
    slabs = Arrays.copyOf(slabs, slabCount);
    segmentCount = 0;
    return detached;
  }

  boolean isOccupied(int row) {
    return (getOccupiedMask(getSegment(row)) & (1L << row)) != 0;
  }

  long getOccupiedMask(int segment) {
    return getHeaderField(segment, OCCUPIED_MASK);
  }

  long getHeaderField(int segment, int field) {
    return getSlab(segment * ROW_COUNT)[field + (segment & (SEGMENTS_PER_SLAB - 1))];
  }

  void setHeaderField(int segment, int field, long value) {
    getSlab(segment * ROW_COUNT)[field + (segment & (SEGMENTS_PER_SLAB - 1))] = value;
  }

  /** Sets each segment's {@link #UNCOPIED_MASK} to its occupied rows. */
  void markOccupiedRowsUncopied() {
    for (int i = 0; i < Math.ceilDiv(segmentCount, SEGMENTS_PER_SLAB); i++) {
      System.arraycopy(slabs[i], OCCUPIED_MASK, slabs[i], UNCOPIED_MASK, SEGMENTS_PER_SLAB);
    }
  }

  long getKey(int row) {
    return getSlab(row)[getOffset(row)];
  }

  long getValue(int row, int column) {
    return getSlab(row)[getOffset(row) + 1 + column];
  }

  void addToValue(int row, int column, long difference) {
    getSlab(row)[getOffset(row) + 1 + column] += difference;
  }

  /** Reads both ends of {@code row}. The result only keeps the compiler from removing the loads. */
  long prefetchRow(int row) {
    return getKey(row) + getValue(row, getColumnCount() - 1);
  }

  /** Gives the empty {@code row} a key, and sets its values to 0. */
  void occupyRow(int row, long key) {
    long[] slab = getSlab(row);
    int offset = getOffset(row);
    slab[offset] = key;
    Arrays.fill(slab, offset + 1, offset + rowWidth, 0);
    toggleOccupancy(row);
  }

  /** Gives the empty {@code row} the key and values at {@code sourceOffset}. */
  void loadRow(int row, long[] source, int sourceOffset) {
    System.arraycopy(source, sourceOffset, getSlab(row), getOffset(row), rowWidth);
    toggleOccupancy(row);
  }

  void clearRow(int row) {
    getSlab(row)[getOffset(row)] = 0;
    toggleOccupancy(row);
  }

  void moveRow(int sourceRow, int targetRow) {
    copyRow(sourceRow, getSlab(targetRow), getOffset(targetRow));
    toggleOccupancy(targetRow);
    clearRow(sourceRow);
  }

  /** Copies the key and the values of {@code row}. */
  void copyRow(int row, long[] target, int targetOffset) {
    System.arraycopy(getSlab(row), getOffset(row), target, targetOffset, rowWidth);
  }

  private void toggleOccupancy(int row) {
    int segment = getSegment(row);
    setHeaderField(segment, OCCUPIED_MASK, getOccupiedMask(segment) ^ (1L << row));
  }

  private long[] getSlab(int row) {
    return slabs[row >>> SLAB_SHIFT];
  }

  private int getOffset(int row) {
    return FIRST_ROW_OFFSET + (row & SLAB_ROW_MASK) * rowWidth;
  }
}
