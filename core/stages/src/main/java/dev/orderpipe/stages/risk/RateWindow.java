package dev.orderpipe.stages.risk;

import dev.orderpipe.stages.table.RowCursor;

/** The two columns of a count of orders in a window of one second, which the first one starts. */
record RateWindow(int startColumn, int countColumn) {
  private static final long LENGTH_MICROS = 1_000_000;

  /** Returns 0 if the window has ended, or if the clock has stepped to before its start. */
  long getCount(RowCursor row, long nowMicros) {
    long ageMicros = nowMicros - row.getValue(startColumn);
    return ageMicros >= 0 && ageMicros < LENGTH_MICROS ? row.getValue(countColumn) : 0;
  }

  void clear(RowCursor row) {
    row.setValue(countColumn, 0);
  }

  /** Returns the weighted difference of {@link RowCursor#writeValue}. */
  long writeFirstOrder(RowCursor row, long nowMicros) {
    return row.writeValue(startColumn, nowMicros) + row.writeValue(countColumn, 1);
  }

  void countOrder(RowCursor row, long nowMicros) {
    row.beginChange();
    row.endChange(
        getCount(row, nowMicros) == 0
            ? writeFirstOrder(row, nowMicros)
            : row.writeSum(countColumn, 1));
  }
}
