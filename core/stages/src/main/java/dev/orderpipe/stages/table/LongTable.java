package dev.orderpipe.stages.table;

import static dev.orderpipe.stages.table.Rows.SEGMENT_ROWS;

import java.util.List;

/**
 * A map from a non-zero long to a fixed number of longs, with an order-independent content hash and
 * copy-on-write snapshots.
 *
 * <p>Rows never move, a new key takes the lowest vacant one, and a snapshot preserves their
 * indexes. So a row index is valid until that row is removed, and is the same on all replicas.
 */
public final class LongTable {
  public static final int ABSENT = -1;

  /** A row's share of the headers, directories and masks. */
  private static final int OVERHEAD_BYTES_PER_ROW = 2;

  private final Rows rows;
  private final RowHasher hasher;
  private final TableCapture capture;
  private final RowAllocator allocator;
  private final KeyIndex index;
  private final HashSum contentHash;
  private final RowCursor cursor;
  private final long[] zeroValues;
  private long size;

  LongTable(int tableId, int columnCount, HashSum.Total totalHash) {
    rows = new Rows(columnCount);
    hasher = new RowHasher(tableId, columnCount);
    capture = new TableCapture(rows);
    allocator = new RowAllocator(rows, capture);
    index = new KeyIndex(rows);
    contentHash = new HashSum(totalHash);
    cursor = createCursor();
    zeroValues = new long[columnCount];
  }

  /** Returns the most heap that a row takes, which is when it changes during a snapshot. */
  public static int getMaxBytesPerRow(int columnCount) {
    int width = 1 + columnCount;
    return getResidentBytesPerRow(width) + Long.BYTES * UndoLog.getEntryLength(width);
  }

  private static int getResidentBytesPerRow(int width) {
    return Long.BYTES * width + KeyIndex.MAX_BYTES_PER_KEY + OVERHEAD_BYTES_PER_ROW;
  }

  /** Returns a cursor, which is faster than this class for several accesses to one row. */
  public RowCursor createCursor() {
    return new RowCursor(rows, capture, hasher, contentHash);
  }

  public long size() {
    return size;
  }

  /** Returns the row of {@code key}, or {@link #ABSENT}. */
  public int findRow(long key) {
    return index.findRow(key);
  }

  /** Returns the first occupied row from {@code fromRow} on, or {@link #ABSENT}. */
  public int findNextRow(int fromRow) {
    return allocator.findOccupiedRow(fromRow);
  }

  /** Adds {@code key}, which must be absent, and returns its row. All its values are 0. */
  public int insertRow(long key) {
    return tryInsertRow(key, zeroValues);
  }

  /** Adds {@code key} with {@code values}. Returns its row, or {@link #ABSENT} if it had one. */
  public int tryInsertRow(long key, long[] values) {
    int row = allocator.allocateRow();
    long[] slab = rows.getSlab(row);
    if (!index.tryAddRow(key, row)) {
      allocator.releaseRow(slab, row);
      return ABSENT;
    }
    capture.recordChange(slab, row);
    int offset = rows.getOffset(row);
    slab[offset] = key;
    System.arraycopy(values, 0, slab, offset + 1, zeroValues.length);
    contentHash.addTerm(hasher.hashRow(slab, offset));
    size++;
    return row;
  }

  public int findOrInsertRow(long key) {
    int row = findRow(key);
    return row == ABSENT ? insertRow(key) : row;
  }

  public long getKey(int row) {
    return rows.getKey(row);
  }

  /** Returns a value of {@code row}, or 0 if the row is {@link #ABSENT}. */
  public long getValue(int row, int column) {
    return row == ABSENT ? 0 : rows.getValue(row, column);
  }

  public void setValue(int row, int column, long value) {
    cursor.moveTo(row).setValue(column, value);
  }

  public void addToValue(int row, int column, long difference) {
    cursor.moveTo(row).addToValue(column, difference);
  }

  public void removeRow(int row) {
    long[] slab = rows.getSlab(row);
    int offset = rows.getOffset(row);
    capture.recordChange(slab, row);
    contentHash.addTerm(-hasher.hashRow(slab, offset));
    allocator.releaseRow(slab, row);
    index.removeRow(KeyIndex.hashKey(slab[offset]), row);
    slab[offset] = 0;
    size--;
  }

  /** Removes all rows without visiting them, and keeps their memory for reuse. */
  public void clear() {
    allocator.clear();
    index.reset(0);
    size = 0;
    contentHash.addTerm(-getContentHash());
  }

  /**
   * Derives all else from the first {@code segmentCount} segments, which a load has written, and
   * returns the hash of each.
   */
  long[] adoptLoadedRows(int segmentCount, long expectedSize) {
    clear();
    index.reset(expectedSize);
    RowPrefetcher prefetcher = new RowPrefetcher(this, RowPrefetcher.Operation.INSERT);
    long[] segmentHashes = new long[segmentCount];
    for (int segment = 0; segment < segmentCount; segment++) {
      segmentHashes[segment] = adoptLoadedSegment(segment, prefetcher);
      contentHash.addTerm(segmentHashes[segment]);
    }
    return segmentHashes;
  }

  private long adoptLoadedSegment(int segment, RowPrefetcher prefetcher) {
    capture.markLoaded(segment);
    long hash = 0;
    long occupiedMask = 0;
    for (int row = segment * SEGMENT_ROWS; row < (segment + 1) * SEGMENT_ROWS; row++) {
      if (rows.getKey(row) != 0) {
        occupiedMask |= 1L << row;
        hash += hasher.hashRow(rows.getSlab(row), rows.getOffset(row));
        prefetcher.addKey(rows.getKey(row));
      }
    }
    prefetcher.prefetchRows();
    for (long mask = occupiedMask; mask != 0; mask &= mask - 1) {
      int row = Rows.getFirstRow(segment, mask);
      index.addRow(KeyIndex.hashKey(rows.getKey(row)), row);
    }
    allocator.addSegment(occupiedMask);
    size += Long.bitCount(occupiedMask);
    return hash;
  }

  void beginCapture() {
    capture.begin(new TableSummary(allocator.getSegmentCount(), size, getContentHash()));
  }

  /** Returns the heap of the rows, the index and the undo log, without their first slabs. */
  long getUsedBytes() {
    return computeSlabBytes(rows.getSlabs().getLastRequiredIndex()) + capture.getUsedBytes();
  }

  /** Returns the result of {@link #getUsedBytes} after a load of {@code segmentCount} segments. */
  long computeLoadedBytes(int segmentCount) {
    return computeSlabBytes(Rows.getSlabIndex(Math.max(1, segmentCount) - 1));
  }

  private long computeSlabBytes(long slabCount) {
    return slabCount * Rows.SLAB_ROWS * getResidentBytesPerRow(rows.getWidth());
  }

  List<Slabs> listSlabs() {
    return List.of(rows.getSlabs(), index.getSlabs(), capture.getSlabs());
  }

  Rows getRows() {
    return rows;
  }

  KeyIndex getIndex() {
    return index;
  }

  RowHasher getHasher() {
    return hasher;
  }

  TableCapture getCapture() {
    return capture;
  }

  long getContentHash() {
    return contentHash.getValue();
  }
}
