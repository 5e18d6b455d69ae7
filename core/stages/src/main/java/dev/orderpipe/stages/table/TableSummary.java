package dev.orderpipe.stages.table;

/**
 * The scalar state of a table at a checkpoint.
 *
 * @param rowCount includes the vacant rows
 * @param size the number of occupied rows
 */
record TableSummary(int rowCount, int size, int firstVacantRow) {
  static final TableSummary EMPTY = new TableSummary(0, 0, LongTable.ABSENT);

  boolean isConsistent() {
    return size >= 0
        && size <= rowCount
        && firstVacantRow >= LongTable.ABSENT
        && firstVacantRow < rowCount;
  }

  int getSegmentCount() {
    return Math.ceilDiv(rowCount, Rows.SEGMENT_ROWS);
  }

  /** Returns the number of rows that {@code segment} has. */
  int countRows(int segment) {
    return Math.clamp(rowCount - (long) segment * Rows.SEGMENT_ROWS, 0, Rows.SEGMENT_ROWS);
  }
}
