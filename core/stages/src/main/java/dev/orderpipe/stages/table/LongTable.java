package dev.orderpipe.stages.table;

import dev.orderpipe.io.Invariants;
import java.util.Arrays;
import java.util.List;

/**
 * Rows of longs with a unique key, a content hash and copy-on-write snapshots. The key is the first
 * one, two or three columns. Column 0 is never 0, and should differ between nearly all keys,
 * because only it is hashed. A {@link RowCursor} reads and changes a row.
 *
 * <p>A snapshot preserves the rows' locations, so the {@code int} that identifies a row is equal on
 * all replicas. Only {@link #dropLastRow} moves a row; a table that never calls it may be referred
 * to by row. A new key takes the row that was vacated last, which is still in the processor cache.
 * A vacant row has 0 in every column except {@link #LINKS}.
 */
public final class LongTable extends Rows {
  public static final int ABSENT = -1;

  /**
   * In a vacant row: its neighbours in the list of vacant rows, each plus 1. The previous one is in
   * the upper half, and is arbitrary in the first row of the list.
   */
  private static final int LINKS = 1;

  private static final long LINKS_WEIGHT = RowHasher.computeColumnWeight(LINKS);
  private static final long NEXT_MASK = 0xffff_ffffL;

  /** A row's share of the masks, the directory and the writer's values per segment. */
  private static final int OVERHEAD_BYTES_PER_ROW = 1;

  /** The undo log is allocated in advance for half of the rows, up to this number. */
  private static final int MAX_PREALLOCATED_UNDO_ENTRIES = 1 << 20;

  private final int tableId;
  private final int columnCount;
  private final SharedTableState shared;
  private final TableCapture capture;
  private final KeyIndex index;
  private final long[] movedColumns;
  private int rowCount;
  private int size;
  private int firstVacantRow = ABSENT;

  LongTable(
      int tableId, int keyColumnCount, int columnCount, SharedTableState shared, long indexSeed) {
    super(keyColumnCount, columnCount);
    Invariants.check(
        columnCount > LINKS && columnCount <= MAX_COLUMN_COUNT,
        "a table's column count is supported",
        tableId,
        columnCount);
    this.tableId = tableId;
    this.columnCount = columnCount;
    this.shared = shared;
    movedColumns = new long[columnCount];
    capture = new TableCapture(this, shared);
    index = new KeyIndex(this, indexSeed);
  }

  /**
   * Returns the heap to provide per row, which lets a quarter of the rows of full tables change
   * before a snapshot has saved them. Beyond that, {@link TableSet#tryReserveMemory} waits for it.
   */
  public static int getBudgetBytesPerRow(int columnCount) {
    return getResidentBytesPerRow(columnCount) + Long.BYTES * columnCount / 4;
  }

  private static int getResidentBytesPerRow(int columnCount) {
    return Long.BYTES * (1 + columnCount) + KeyIndex.MAX_BYTES_PER_KEY + OVERHEAD_BYTES_PER_ROW;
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

  /** Returns the occupied or vacant row at {@code ordinal}, which is below the row count. */
  public int getRowAt(int ordinal) {
    return getLocation(ordinal);
  }

  /** Is the inverse of {@link #getRowAt}. */
  public int getOrdinal(int row) {
    return computeOrdinal(row);
  }

  /** Returns whether {@code row}, which may be any number, is an occupied or a vacant row. */
  public boolean isRow(int row) {
    int ordinal = computeOrdinal(row);
    return row >= 0 && ordinal >= 0 && ordinal < rowCount && getRowAt(ordinal) == row;
  }

  /** Returns the row of a key of one column, or {@link #ABSENT}. */
  public int findRow(long key) {
    return findRow(key, 0, 0);
  }

  public int findRow(long key, long secondKey) {
    return findRow(key, secondKey, 0);
  }

  public int findRow(long key, long secondKey, long thirdKey) {
    return index.findRow(hashKey(key), key, secondKey, thirdKey);
  }

  /** Like {@link #findRow(long, long)}, for a key whose hash is known. */
  public int findHashedRow(int hash, long key, long secondKey) {
    return index.findRow(hash, key, secondKey, 0);
  }

  /** Hashes a value of column 0. The result differs between processes. */
  public int hashKey(long key) {
    return index.hashKey(key);
  }

  /** Returns the ordinal of the first occupied row from {@code ordinal} on, or {@link #ABSENT}. */
  public int findOccupiedOrdinal(int ordinal) {
    for (int i = ordinal; i < rowCount; i++) {
      if (getValue(getRowAt(i), 0) != 0) {
        return i;
      }
    }
    return ABSENT;
  }

  /** Returns a value of {@code row}, or 0 if the row is {@link #ABSENT}. */
  public long getValue(int row, int column) {
    return row == ABSENT ? 0 : getSlab(row)[getOffset(row) + column];
  }

  /** Adds a row with all its {@code columns}, and returns it. Its key must be absent. */
  public int insertRow(long[] columns) {
    Invariants.check(columns[0] != 0, "column 0 of a key is not 0");
    int row = getNextRow();
    long weightedSum = RowHasher.sumColumns(columns, 0, columnCount);
    occupyRow(getSlab(row), getOffset(row), row, hashKey(columns[0]), weightedSum);
    System.arraycopy(columns, 0, getSlab(row), getOffset(row), columnCount);
    return row;
  }

  public void removeRow(int row) {
    long[] slab = getSlab(row);
    int offset = getOffset(row);
    long key = slab[offset];
    Invariants.check(key != 0, "a removed row is occupied", tableId, row);
    releaseRow(slab, offset, row, hashKey(key), RowHasher.sumColumns(slab, offset, columnCount));
    slab[offset] = 0;
    Arrays.fill(slab, offset + LINKS + 1, offset + columnCount, 0);
  }

  /**
   * Lowers the row count by 1. There must be a vacant row, to which an occupied last row moves.
   * Returns that row if it has, and else {@link #ABSENT}.
   */
  public int dropLastRow() {
    Invariants.check(size < rowCount, "a table that shrinks has a vacant row", size, rowCount);
    int row = getRowAt(rowCount - 1);
    boolean isOccupied = getValue(row, 0) != 0;
    if (isOccupied) {
      System.arraycopy(getSlab(row), getOffset(row), movedColumns, 0, columnCount);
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
    shared.contentHash += rowsHash;
  }

  /** Thread-safe. Hashes consecutive rows, which {@code source} has in the layout of a slab. */
  long hashRows(int firstRow, int count, long[] source, int firstOffset) {
    long hash = 0;
    for (int i = 0; i < count; i++) {
      hash +=
          RowHasher.sumColumns(source, firstOffset + i * (1 + columnCount), columnCount)
              * RowHasher.computeRowWeight(tableId, firstRow + i);
    }
    return hash;
  }

  void beginCapture() {
    capture.begin(new TableSummary(rowCount, size, firstVacantRow));
  }

  /** Returns the heap of the rows, the index and the undo log, without first and spare slabs. */
  long getUsedBytes() {
    return computeLoadedBytes(Math.max(rowCount, getRequiredUnitCount()))
        + Math.max(0L, capture.getUndoLog().getRequiredUnitCount() - SMALL_SLAB_ROWS)
            * columnCount
            * Long.BYTES;
  }

  /** Returns the result of {@link #getUsedBytes} after a load of {@code loadedRowCount} rows. */
  long computeLoadedBytes(int loadedRowCount) {
    return Math.max(0L, loadedRowCount - SMALL_SLAB_ROWS) * getResidentBytesPerRow(columnCount);
  }

  List<SpareSlabs.Consumer> listSlabConsumers() {
    return List.of(
        new SpareSlabs.Consumer(this, () -> 0),
        new SpareSlabs.Consumer(index, () -> 0),
        new SpareSlabs.Consumer(
            capture.getUndoLog(), () -> Math.min(rowCount / 2, MAX_PREALLOCATED_UNDO_ENTRIES)));
  }

  SharedTableState getSharedState() {
    return shared;
  }

  int getTableId() {
    return tableId;
  }

  KeyIndex getIndex() {
    return index;
  }

  TableCapture getCapture() {
    return capture;
  }

  /** Must precede a change of {@code row}; see {@link RowCursor#recordChange}. */
  void recordChange(long[] slab, int offset, int row, long weightedDifference) {
    SharedTableState state = shared;
    if (slab[offset + STAMP] < state.epochStamp) {
      capture.recordFirstChange(slab, offset, row);
    }
    state.contentHash += weightedDifference * RowHasher.computeRowWeight(tableId, row);
  }

  /** Returns the row of a new key, for which {@link #occupyRow} must follow. */
  int getNextRow() {
    return firstVacantRow == ABSENT ? appendVacantRow() : firstVacantRow;
  }

  /** See {@link RowCursor#allocateRow}. */
  void occupyRow(long[] slab, int offset, int row, int hash, long weightedSum) {
    long links = slab[offset + LINKS];
    recordChange(slab, offset, row, weightedSum - links * LINKS_WEIGHT);
    slab[offset + LINKS] = 0;
    firstVacantRow = (int) links - 1;
    index.addRow(hash, row);
    size++;
  }

  /** See {@link RowCursor#releaseRow}. */
  void releaseRow(long[] slab, int offset, int row, int hash, long weightedSum) {
    index.removeRow(hash, row);
    int next = firstVacantRow;
    recordChange(slab, offset, row, (next + 1L) * LINKS_WEIGHT - weightedSum);
    slab[offset + LINKS] = next + 1L;
    setPreviousVacant(next, row);
    firstVacantRow = row;
    size--;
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
    long[] slab = getSlab(row);
    int offset = getOffset(row);
    long difference = bits - (slab[offset + LINKS] & mask);
    recordChange(slab, offset, row, difference * LINKS_WEIGHT);
    slab[offset + LINKS] += difference;
  }

  /** The row may hold values of a preloaded snapshot. */
  private int appendVacantRow() {
    int row = requireUnit(rowCount++);
    Arrays.fill(getSlab(row), getOffset(row), getOffset(row) + columnCount, 0);
    return row;
  }
}
