package dev.orderpipe.stages.table;

import static dev.orderpipe.stages.table.LongTable.ABSENT;

/**
 * Reads and changes one row of a {@link LongTable}, whose memory it locates only once. On the row
 * {@link LongTable#ABSENT} every value is 0, and a change throws. No key column may be changed.
 */
public final class RowCursor {
  /** Has no stamp before its columns, so a change is out of bounds. */
  private static final long[] ABSENT_ROW = new long[Rows.MAX_COLUMN_COUNT];

  private final int tableId;
  private final Rows rows;
  private final TableCapture capture;
  private final SharedTableState shared;
  private int row = ABSENT;
  private long[] slab = ABSENT_ROW;
  private int offset;

  RowCursor(int tableId, Rows rows, TableCapture capture, SharedTableState shared) {
    this.tableId = tableId;
    this.rows = rows;
    this.capture = capture;
    this.shared = shared;
  }

  public RowCursor moveTo(int row) {
    this.row = row;
    if (row == ABSENT) {
      slab = ABSENT_ROW;
      offset = 0;
    } else {
      slab = rows.getSlab(row);
      offset = rows.getOffset(row);
    }
    return this;
  }

  public int getRow() {
    return row;
  }

  public boolean isAbsent() {
    return row == ABSENT;
  }

  public long getValue(int column) {
    return slab[offset + column];
  }

  public void setValue(int column, long value) {
    addToValue(column, value - getValue(column));
  }

  public void addToValue(int column, long difference) {
    recordChange(difference * RowHasher.computeColumnWeight(column));
    slab[offset + column] += difference;
  }

  /** Adds to {@code column} and to the one after it. */
  public void addToValues(int column, long difference, long nextDifference) {
    recordChange(
        difference * RowHasher.computeColumnWeight(column)
            + nextDifference * RowHasher.computeColumnWeight(column + 1));
    slab[offset + column] += difference;
    slab[offset + column + 1] += nextDifference;
  }

  private void recordChange(long weightedDifference) {
    SharedTableState state = shared;
    if (slab[offset + Rows.STAMP] < state.epochStamp) {
      capture.recordFirstChange(slab, offset, row);
    }
    state.contentHash += weightedDifference * RowHasher.computeRowWeight(tableId, row);
  }
}
