package dev.orderpipe.stages.risk;

import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowCursor;

/** One scalar of the risk stage's state: a row of a table, and a copy for reading. Initially 0. */
final class Setting {
  private static final int VALUE = 1;
  static final int COLUMN_COUNT = 2;

  private final LongTable table;
  private final RowCursor cursor;
  private final long id;
  private long value;

  /** {@code id} is positive, and part of the snapshot format. */
  Setting(LongTable table, long id) {
    this.table = table;
    this.id = id;
    cursor = table.createCursor().moveTo(table.findRow(id));
    value = cursor.getValue(VALUE);
  }

  long get() {
    return value;
  }

  void set(long newValue) {
    if (cursor.isAbsent()) {
      cursor.moveTo(table.insertRow(new long[] {id, 0}));
    }
    cursor.setValue(VALUE, newValue);
    value = newValue;
  }

  void add(long difference) {
    set(value + difference);
  }
}
