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
  /** Has no stamp before its columns, so a change is out of bounds. */
  private static final long[] ABSENT_ROW = new long[Rows.MAX_COLUMN_COUNT];

  protected final LongTable table;
  private final SharedTableState shared;
  private final int tableId;
  private int row = ABSENT;
  protected long[] slab = ABSENT_ROW;

  /** That of column 0 in {@link #slab}. */
  protected int offset;

  public RowCursor(LongTable table) {
    this.table = table;
    shared = table.getSharedState();
    tableId = table.getTableId();
  }

  public final RowCursor moveTo(int row) {
    this.row = row;
    if (row == ABSENT) {
      slab = ABSENT_ROW;
      offset = 0;
    } else {
      LongTable rows = table;
      slab = rows.getSlab(row);
      offset = rows.getOffset(row);
    }
    return this;
  }

  public final int getRow() {
    return row;
  }

  public final boolean isAbsent() {
    return row == ABSENT;
  }

  public final long getValue(int column) {
    return slab[offset + column];
  }

  public final void setValue(int column, long value) {
    addToValue(column, value - getValue(column));
  }

  public final void addToValue(int column, long difference) {
    recordChange(weighValue(column, difference));
    slab[offset + column] += difference;
  }

  /**
   * Must precede writes to {@link #slab}, whose differences have the sum of {@link #weighValue}.
   */
  protected final void recordChange(long weightedDifference) {
    recordChange(slab, offset, row, weightedDifference);
  }

  /** Like the other overload, for any row. */
  protected final void recordChange(long[] slab, int offset, int row, long weightedDifference) {
    SharedTableState state = shared;
    if (slab[offset + Rows.STAMP] < state.epochStamp) {
      table.getCapture().recordFirstChange(slab, offset, row);
    }
    state.contentHash += weightedDifference * RowHasher.computeRowWeight(tableId, row);
  }

  /**
   * Moves to a new row, whose columns are 0. The caller must write a key with {@code hash} to it.
   *
   * @param weightedSum the sum of {@link #weighValue} over the values that the caller will write
   */
  protected final void allocateRow(int hash, long weightedSum) {
    LongTable rows = table;
    int newRow = rows.getNextRow();
    long[] newSlab = rows.getSlab(newRow);
    row = newRow;
    slab = newSlab;
    offset = rows.getOffset(newRow);
    rows.occupyRow(newSlab, offset, newRow, hash, weightedSum);
  }

  /**
   * Removes the row, whose key has {@code hash}. The caller must then set its columns to 0, except
   * column 1, which links the vacant rows.
   *
   * @param weightedSum the sum of {@link #weighValue} over its values
   */
  protected final void releaseRow(int hash, long weightedSum) {
    table.releaseRow(slab, offset, row, hash, weightedSum);
  }

  /** Moves to a new row that has only a key, of one or two columns. That must be absent. */
  protected final void insertKey(long key, long secondKey) {
    allocateRow(table.hashKey(key), weighValue(0, key) + weighValue(1, secondKey));
    slab[offset] = key;
    slab[offset + 1] = secondKey;
  }

  /** Gives the row another key of two columns, which must be absent. The other columns stay. */
  protected final void replaceKey(long key, long secondKey) {
    KeyIndex index = table.getIndex();
    index.removeRow(index.hashKey(getValue(0)), row);
    recordChange(weighValue(0, key - getValue(0)) + weighValue(1, secondKey - getValue(1)));
    slab[offset] = key;
    slab[offset + 1] = secondKey;
    index.addRow(index.hashKey(key), row);
  }

  protected final long[] getSlab(int row) {
    return table.getSlab(row);
  }

  protected final int getOffset(int row) {
    return table.getOffset(row);
  }

  protected static long weighValue(int column, long value) {
    return value * RowHasher.computeColumnWeight(column);
  }
}
