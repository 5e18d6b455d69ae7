package dev.orderpipe.stages.table;

import static dev.orderpipe.stages.table.LongTable.ABSENT;

/**
 * Reads and changes one row of a {@link LongTable}, whose memory it locates only once. On the row
 * {@link LongTable#ABSENT} every value is 0, and a change throws. Only {@link #replaceKey} may
 * change a key.
 *
 * <p>The views that every request uses extend it, because each further reference costs a collector
 * barrier and a null check.
 */
public class RowCursor {
  protected final LongTable table;
  private final long directory;
  private final long rowBytes;
  private final long sharedAddress;
  private final int tableId;
  private int row = ABSENT;

  /** That of the selected row. */
  protected long address;

  public RowCursor(LongTable table) {
    this.table = table;
    directory = table.directory;
    rowBytes = table.unitBytes;
    sharedAddress = table.getSharedState().address;
    tableId = table.getTableId();
    address = table.getUnitAddress(ABSENT);
  }

  /** {@code row} is below the table's row count, or is {@link LongTable#ABSENT}. */
  public final RowCursor moveTo(int row) {
    this.row = row;
    address = getAddress(row);
    return this;
  }

  public final int getRow() {
    return row;
  }

  public final boolean isAbsent() {
    return row == ABSENT;
  }

  public final long getValue(int column) {
    return getValue(address, column);
  }

  public final void setValue(int column, long value) {
    addToValue(column, value - getValue(column));
  }

  public final void addToValue(int column, long difference) {
    recordChange(weighValue(column, difference));
    putValue(address, column, getValue(column) + difference);
  }

  /**
   * Must precede calls of {@link #putValue}, whose differences have the sum of {@link #weighValue}.
   */
  protected final void recordChange(long weightedDifference) {
    recordChange(address, row, weightedDifference);
  }

  /** Like the other overload, for any row. */
  protected final void recordChange(long address, int row, long weightedDifference) {
    if (getValue(address, Rows.STAMP) < SharedTableState.getEpochStamp(sharedAddress)) {
      table.getCapture().recordFirstChange(address, row);
    }
    SharedTableState.addToContentHash(
        sharedAddress, weightedDifference * RowHasher.computeRowWeight(tableId, row));
  }

  /**
   * Moves to a new row, whose columns are 0. The caller must write a key with {@code hash} to it.
   *
   * @param weightedSum the sum of {@link #weighValue} over the values that the caller will write
   */
  protected final void allocateRow(int hash, long weightedSum) {
    LongTable rows = table;
    moveTo(rows.getNextRow());
    rows.occupyRow(address, row, hash, weightedSum);
  }

  /**
   * Removes the row, whose key has {@code hash}. The caller must then set its columns to 0, except
   * column 1, which links the vacant rows.
   *
   * @param weightedSum the sum of {@link #weighValue} over its values
   */
  protected final void releaseRow(int hash, long weightedSum) {
    table.releaseRow(address, row, hash, weightedSum);
  }

  /** Moves to a new row that has only a key, of one or two columns. That must be absent. */
  protected final void insertKey(long key, long secondKey) {
    allocateRow(table.hashKey(key), weighValue(0, key) + weighValue(1, secondKey));
    putValue(address, 0, key);
    putValue(address, 1, secondKey);
  }

  /** Gives the row another key of two columns, which must be absent. The other columns stay. */
  protected final void replaceKey(long key, long secondKey) {
    table.unindexRow(table.hashKey(getValue(0)), row);
    recordChange(weighValue(0, key - getValue(0)) + weighValue(1, secondKey - getValue(1)));
    putValue(address, 0, key);
    putValue(address, 1, secondKey);
    table.indexRow(table.hashKey(key), row);
  }

  protected final long getAddress(int row) {
    assertRow(row);
    return Slabs.getUnitAddress(directory, rowBytes, row);
  }

  protected static long getValue(long address, int column) {
    return Rows.getColumn(address, column);
  }

  /** {@link #recordChange} must precede it. */
  protected static void putValue(long address, int column, long value) {
    Rows.putColumn(address, column, value);
  }

  protected static long weighValue(int column, long value) {
    return value * RowHasher.computeColumnWeight(column);
  }

  /** Is a method of its own, so that its callers stay short enough for C1 to inline. */
  private void assertRow(int row) {
    assert table.isReadable(row);
  }
}
