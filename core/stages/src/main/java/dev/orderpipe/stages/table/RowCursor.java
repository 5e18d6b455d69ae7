package dev.orderpipe.stages.table;

import static dev.orderpipe.stages.table.LongTable.ABSENT;

/**
 * Reads and changes one row of a {@link LongTable}, whose memory it locates only once. On the row
 * {@link LongTable#ABSENT} every value is 0, and none may be changed.
 */
public final class RowCursor {
  private final Rows rows;
  private final TableCapture capture;
  private final RowHasher hasher;
  private final HashSum contentHash;
  private final long[] absentRow;

  private int row = ABSENT;
  private long[] slab;
  private int offset;

  RowCursor(Rows rows, TableCapture capture, RowHasher hasher, HashSum contentHash) {
    this.rows = rows;
    this.capture = capture;
    this.hasher = hasher;
    this.contentHash = contentHash;
    absentRow = new long[rows.getWidth()];
    slab = absentRow;
  }

  public RowCursor moveTo(int row) {
    this.row = row;
    if (row == ABSENT) {
      slab = absentRow;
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

  public long getKey() {
    return slab[offset];
  }

  public long getValue(int column) {
    return slab[offset + 1 + column];
  }

  public void setValue(int column, long value) {
    addToValue(column, value - getValue(column));
  }

  public void addToValue(int column, long difference) {
    capture.recordChange(slab, row);
    slab[offset + 1 + column] += difference;
    contentHash.addTerm(hasher.hashValue(getKey(), column, difference));
  }

  /** Adds to {@code column} and to the one after it. */
  public void addToValues(int column, long difference, long nextDifference) {
    capture.recordChange(slab, row);
    slab[offset + 1 + column] += difference;
    slab[offset + 2 + column] += nextDifference;
    contentHash.addTerm(
        hasher.hashValue(getKey(), column, difference)
            + hasher.hashValue(getKey(), column + 1, nextDifference));
  }
}
