package dev.orderpipe.migration.risk;

/** One row of a {@link LongTable}. On the row {@link LongTable#ABSENT} every value is 0. */
final class RowCursor {
  private final LongTable table;
  private int row = LongTable.ABSENT;

  RowCursor(LongTable table) {
    this.table = table;
  }

  RowCursor moveTo(int row) {
    this.row = row;
    return this;
  }

  int getRow() {
    return row;
  }

  boolean isAbsent() {
    return row == LongTable.ABSENT;
  }

  long getKey() {
    return table.getKey(row);
  }

  long getValue(int column) {
    return table.getValue(row, column);
  }

  void setValue(int column, long value) {
    table.setValue(row, column, value);
  }

  void addToValue(int column, long difference) {
    table.addToValue(row, column, difference);
  }
}
