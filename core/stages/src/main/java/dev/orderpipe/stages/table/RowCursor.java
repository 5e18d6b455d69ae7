package dev.orderpipe.stages.table;

import static dev.orderpipe.stages.table.LongTable.ABSENT;

/**
 * Reads and changes one row of a {@link LongTable}, whose memory it locates only once. On the row
 * {@link LongTable#ABSENT} every value is 0, and a change throws. A key changes only through the
 * methods that also update the index.
 *
 * <p>A change of several columns is cheaper as one: {@link #beginChange}, or a method that implies
 * it, and then {@link #endChange} of the sum of the results of {@link #writeValue}.
 *
 * <p>The views that every request uses extend it, because each further reference costs a collector
 * barrier and a null check.
 */
public class RowCursor {
  protected final LongTable table;
  private final long directory;
  private final long rowBytes;
  private final long sharedAddress;
  private final long tableSalt;
  private int row = ABSENT;

  /** That of the selected row. */
  private long address;

  public RowCursor(LongTable table) {
    this.table = table;
    directory = table.directory;
    rowBytes = table.unitBytes;
    sharedAddress = table.getSharedState().address;
    tableSalt = table.tableSalt;
    address = table.getUnitAddress(ABSENT);
  }

  /** {@code row} is below the table's row count, or is {@link LongTable#ABSENT}. */
  public final RowCursor moveTo(int row) {
    this.row = row;
    address = Slabs.getUnitAddress(directory, rowBytes, row);
    return this;
  }

  public final int getRow() {
    return row;
  }

  public final boolean isAbsent() {
    return row == ABSENT;
  }

  public final long getValue(int column) {
    return Rows.getColumn(address, column);
  }

  public final void setValue(int column, long value) {
    beginChange();
    endChange(writeValue(column, value));
  }

  public final void addToValue(int column, long difference) {
    beginChange();
    endChange(writeSum(column, difference));
  }

  public final void beginChange() {
    if (getValue(Rows.STAMP) < SharedTableState.getEpochStamp(sharedAddress)) {
      table.recordFirstChange(address, row);
    }
  }

  /** Returns the weighted difference. */
  public final long writeValue(int column, long value) {
    long difference = value - getValue(column);
    Rows.putColumn(address, column, value);
    return difference * RowHasher.computeColumnWeight(column);
  }

  /** Like {@link #writeValue}, for the sum of the column and {@code difference}. */
  public final long writeSum(int column, long difference) {
    Rows.putColumn(address, column, getValue(column) + difference);
    return difference * RowHasher.computeColumnWeight(column);
  }

  public final void endChange(long weightedDifference) {
    SharedTableState.addToContentHash(
        sharedAddress, weightedDifference * RowHasher.computeRowWeight(tableSalt, row));
  }

  /**
   * Moves to a new row, and begins a change that must write column 1 and a key with {@code hash}.
   * The other columns are 0.
   */
  protected final void beginInsertion(int hash) {
    moveTo(table.occupyRow(hash)).beginChange();
  }

  /**
   * Begins the change that removes the row, whose key has {@code hash}, and returns the weighted
   * difference of columns 0 and 1. The caller must write 0 to the others.
   */
  protected final long beginRemoval(int hash) {
    long links = table.vacateRow(row, hash);
    beginChange();
    return writeValue(0, 0) + writeValue(LongTable.LINKS, links);
  }

  /** Begins a change that must give the row an absent key with {@code hash}. */
  protected final void beginKeyChange(int hash) {
    LongTable rows = table;
    rows.unindexRow(rows.hashKey(getValue(0)), row);
    rows.indexRow(hash, row);
    beginChange();
  }

  /** Moves to a new row that has only a key, of one or two columns. That must be absent. */
  protected final void insertKey(long key, long secondKey) {
    beginInsertion(table.hashKey(key));
    endChange(writeValue(0, key) + writeValue(1, secondKey));
  }

  /** Gives the row another key of two columns, which must be absent. The other columns stay. */
  protected final void replaceKey(long key, long secondKey) {
    beginKeyChange(table.hashKey(key));
    endChange(writeValue(0, key) + writeValue(1, secondKey));
  }
}
