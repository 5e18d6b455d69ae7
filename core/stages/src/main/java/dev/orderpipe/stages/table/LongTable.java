package dev.orderpipe.stages.table;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.storage.block.RawMemory;

/**
 * Rows of longs with a unique key, a content hash and copy-on-write snapshots. The key is the first
 * one, two or three columns. Column 0 is never 0, and should differ between nearly all keys,
 * because only it is hashed. A {@link RowCursor} reads and changes a row.
 *
 * <p>A snapshot preserves the rows' order, so the index that identifies a row is equal on all
 * replicas. Only {@link #dropLastRow} moves a row; a table that never calls it may be referred to
 * by row. A new key takes the row that was vacated last, which is still in the processor cache. A
 * vacant row has 0 in every column except {@link #LINKS}.
 */
public final class LongTable extends KeyIndex {
  public static final int ABSENT = -1;

  /**
   * In a vacant row: its neighbours in the list of vacant rows, each plus 1. The previous one is in
   * the upper half, and is arbitrary in the first row of the list.
   */
  static final int LINKS = 1;

  private static final long LINKS_WEIGHT = RowHasher.computeColumnWeight(LINKS);
  private static final long NEXT_MASK = 0xffff_ffffL;

  /** A row's share of the masks, the index's directory and the {@link BlockHashes}. */
  private static final int OVERHEAD_BYTES_PER_ROW = 3;

  /** So many rows of every table are part of a replica's fixed memory, whatever its limits are. */
  private static final int MIN_UNCOUNTED_ROWS = 2048;

  /** The undo log is populated in advance for half of the rows, up to this number. */
  private static final int MAX_PREALLOCATED_UNDO_ENTRIES = 1 << 18;

  final long tableSalt;
  private final int tableId;
  private final int columnCount;
  private final SharedTableState shared;
  private final long sharedAddress;
  private final TableCapture capture;
  private final long[] movedColumns;
  private int uncountedRowCount = MIN_UNCOUNTED_ROWS;
  private int rowCount;
  private int size;
  private int firstVacantRow = ABSENT;

  LongTable(
      int tableId, int keyColumnCount, int columnCount, SharedTableState shared, long indexSeed) {
    super(shared.memory, keyColumnCount, columnCount, indexSeed);
    Invariants.check(
        columnCount > LINKS && columnCount <= MAX_COLUMN_COUNT,
        "a table's column count is supported",
        tableId,
        columnCount);
    this.tableId = tableId;
    tableSalt = RowHasher.computeTableSalt(tableId);
    this.columnCount = columnCount;
    this.shared = shared;
    sharedAddress = shared.address;
    movedColumns = new long[columnCount];
    capture = new TableCapture(this, shared);
  }

  /** Returns the memory of a row with its share of the index, without a snapshot's copy of it. */
  public static int getBytesPerRow(int columnCount) {
    return Long.BYTES * (1 + columnCount) + KeyIndex.MAX_BYTES_PER_KEY + OVERHEAD_BYTES_PER_ROW;
  }

  /** Excludes {@code count} rows from the memory limit, and returns this table. */
  public LongTable setUncountedRowCount(int count) {
    uncountedRowCount = count;
    return this;
  }

  public RowCursor createCursor() {
    return new RowCursor(this);
  }

  /** Returns the number of occupied rows. */
  public int size() {
    return size;
  }

  /** Returns the number of occupied and vacant rows. */
  public int getRowCount() {
    return rowCount;
  }

  /** Returns whether {@code row}, which may be any number, is an occupied or a vacant row. */
  public boolean isRow(int row) {
    return row >= 0 && row < rowCount;
  }

  /** Returns the row of a key of one column, or {@link #ABSENT}. */
  public int findRow(long key) {
    return findHashedRow(hashKey(key), key, 0);
  }

  public int findRow(long key, long secondKey) {
    return findHashedRow(hashKey(key), key, secondKey);
  }

  public int findRow(long key, long secondKey, long thirdKey) {
    return searchRow(hashKey(key), key, secondKey, thirdKey);
  }

  /** Like {@link #findRow(long, long)}, for a key whose hash is known. */
  public int findHashedRow(int hash, long key, long secondKey) {
    return mayHaveHash(hash) ? searchRow(hash, key, secondKey, 0) : ABSENT;
  }

  /** Returns the ordinal of the first occupied row from {@code ordinal} on, or {@link #ABSENT}. */
  public int findOccupiedOrdinal(int ordinal) {
    for (int i = ordinal; i < rowCount; i++) {
      if (getValue(i, 0) != 0) {
        return i;
      }
    }
    return ABSENT;
  }

  /** Returns a value of {@code row}, or 0 if the row is {@link #ABSENT}. */
  public long getValue(int row, int column) {
    return getColumn(getUnitAddress(row), column);
  }

  /** Adds a row with all its {@code columns}, and returns it. Its key must be absent. */
  public int insertRow(long[] columns) {
    Invariants.check(columns[0] != 0, "column 0 of a key is not 0");
    int row = occupyRow(hashKey(columns[0]));
    long address = getUnitAddress(row);
    long weightedSum = RowHasher.sumColumns(columns, 0, columnCount);
    recordChange(address, row, weightedSum - getColumn(address, LINKS) * LINKS_WEIGHT);
    RawMemory.writeLongs(columns, 0, getColumnAddress(address, 0), columnCount);
    return row;
  }

  public void removeRow(int row) {
    long address = getUnitAddress(row);
    long key = getColumn(address, 0);
    Invariants.check(key != 0, "a removed row is occupied", tableId, row);
    long links = vacateRow(row, hashKey(key));
    recordChange(address, row, links * LINKS_WEIGHT - RowHasher.sumColumns(address, columnCount));
    putColumn(address, 0, 0);
    putColumn(address, LINKS, links);
    RawMemory.clearLongs(getColumnAddress(address, LINKS + 1), columnCount - LINKS - 1);
  }

  /**
   * Lowers the row count by 1. There must be a vacant row, to which an occupied last row moves.
   * Returns that row if it has, and else {@link #ABSENT}.
   */
  public int dropLastRow() {
    Invariants.check(size < rowCount, "a table that shrinks has a vacant row", size, rowCount);
    int row = rowCount - 1;
    boolean isOccupied = getValue(row, 0) != 0;
    if (isOccupied) {
      RawMemory.readLongs(getColumnAddress(getUnitAddress(row), 0), movedColumns, 0, columnCount);
      removeRow(row);
    }
    unlinkVacantRow(row);
    rowCount--;
    return isOccupied ? insertRow(movedColumns) : ABSENT;
  }

  /** Adopts the rows that a load has written to an empty table, and has indexed. */
  void adoptLoadedRows(TableSummary summary, long rowsHash) {
    rowCount = summary.rowCount();
    size = summary.size();
    firstVacantRow = summary.firstVacantRow();
    SharedTableState.addToContentHash(shared.address, rowsHash);
    if (rowCount > 0) {
      capture.requireMasks(rowCount);
    }
  }

  /** Thread-safe. Hashes consecutive rows, whose columns {@code source} has. */
  long hashRows(int firstRow, int count, long[] source) {
    long hash = 0;
    for (int i = 0; i < count; i++) {
      hash +=
          RowHasher.sumColumns(source, i * columnCount, columnCount)
              * RowHasher.computeRowWeight(tableSalt, firstRow + i);
    }
    return hash;
  }

  /** Like the other overload, for the rows in this table. */
  long hashRows(int firstRow, int count) {
    long hash = 0;
    for (int row = firstRow; row < firstRow + count; row++) {
      hash +=
          RowHasher.sumColumns(getUnitAddress(row), columnCount)
              * RowHasher.computeRowWeight(tableSalt, row);
    }
    return hash;
  }

  void beginCapture() {
    capture.begin(new TableSummary(rowCount, size, firstVacantRow));
  }

  /** Returns the memory of the rows, the index and the undo log, without their spare units. */
  long getUsedBytes() {
    Slabs undoLog = capture.getUndoLog();
    return computeLoadedBytes(getRequiredUnitCount())
        + Math.max(0, undoLog.getRequiredUnitCount() - MIN_UNCOUNTED_ROWS) * undoLog.unitBytes;
  }

  /** Returns the result of {@link #getUsedBytes} after a load of {@code loadedRowCount} rows. */
  long computeLoadedBytes(int loadedRowCount) {
    return Math.max(0L, loadedRowCount - uncountedRowCount) * getBytesPerRow(columnCount);
  }

  void addSlabsTo(SlabPopulator populator) {
    populator.addSlabs(this);
    populator.addSlabs(capture.getMasks());
    populator.addSlabs(
        capture.getUndoLog(), () -> Math.min(rowCount / 2, MAX_PREALLOCATED_UNDO_ENTRIES));
    addIndexSlabsTo(populator);
  }

  SharedTableState getSharedState() {
    return shared;
  }

  TableCapture getCapture() {
    return capture;
  }

  void recordFirstChange(long address, int row) {
    capture.recordFirstChange(address, row);
  }

  /** Must precede a change of {@code row}. */
  private void recordChange(long address, int row, long weightedDifference) {
    if (getColumn(address, STAMP) < SharedTableState.getEpochStamp(sharedAddress)) {
      capture.recordFirstChange(address, row);
    }
    SharedTableState.addToContentHash(
        sharedAddress, weightedDifference * RowHasher.computeRowWeight(tableSalt, row));
  }

  /** Returns the row of a new key with {@code hash}, whose columns the caller must write. */
  int occupyRow(int hash) {
    int row = firstVacantRow == ABSENT ? appendVacantRow() : firstVacantRow;
    firstVacantRow = (int) getValue(row, LINKS) - 1;
    size++;
    indexRow(hash, row);
    return row;
  }

  /** Returns the value of {@link #LINKS}. The caller must write it, and clear the other columns. */
  long vacateRow(int row, int hash) {
    int next = firstVacantRow;
    firstVacantRow = row;
    size--;
    setPreviousVacant(next, row);
    unindexRow(hash, row);
    return next + 1L;
  }

  private void unlinkVacantRow(int row) {
    long links = getValue(row, LINKS);
    int next = (int) links - 1;
    int previous = (int) (links >>> Integer.SIZE) - 1;
    if (row == firstVacantRow) {
      firstVacantRow = next;
    } else {
      setLinks(previous, NEXT_MASK, next + 1L);
      setPreviousVacant(next, previous);
    }
    setLinks(row, -1, 0);
  }

  private void setPreviousVacant(int row, int previous) {
    if (row != ABSENT) {
      setLinks(row, ~NEXT_MASK, (previous + 1L) << Integer.SIZE);
    }
  }

  /** Replaces the bits of {@code mask} in a vacant row. */
  private void setLinks(int row, long mask, long bits) {
    long address = getUnitAddress(row);
    long difference = bits - (getColumn(address, LINKS) & mask);
    recordChange(address, row, difference * LINKS_WEIGHT);
    putColumn(address, LINKS, getColumn(address, LINKS) + difference);
  }

  /** The row may hold values of a preloaded snapshot. */
  private int appendVacantRow() {
    int row = rowCount++;
    RawMemory.clearLongs(getColumnAddress(requireUnit(row), 0), columnCount);
    capture.requireMasks(rowCount);
    return row;
  }
}
