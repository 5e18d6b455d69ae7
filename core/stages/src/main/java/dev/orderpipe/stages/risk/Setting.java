package dev.orderpipe.stages.risk;

import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowCursor;

/** One scalar of the risk stage's state, as a cursor on its row. It is initially 0. */
final class Setting extends RowCursor {
  private static final int VALUE = 1;
  static final int COLUMN_COUNT = 2;

  private final long id;

  /** {@code id} is positive, and part of the snapshot format. */
  Setting(LongTable table, long id) {
    super(table);
    this.id = id;
    moveTo(table.findRow(id));
  }

  long get() {
    return getValue(VALUE);
  }

  void set(long value) {
    if (isAbsent()) {
      insertKey(id, 0);
    }
    setValue(VALUE, value);
  }

  void add(long difference) {
    set(get() + difference);
  }
}
