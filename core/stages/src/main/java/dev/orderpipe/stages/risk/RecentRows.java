package dev.orderpipe.stages.risk;

import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowCursor;

/** A table with a key of one column that keeps its latest rows: when full, it reuses the oldest. */
abstract class RecentRows extends RowCursor {
  /** With 3 columns, the rows take about 4 MiB of {@link RiskStateMachine#MAX_SPARE_BYTES}. */
  static final int MAX_ROW_COUNT = 65_536;

  private final Setting reuseOrdinal;

  RecentRows(LongTable table, Setting reuseOrdinal) {
    super(table);
    this.reuseOrdinal = reuseOrdinal;
  }

  /** Moves to a new row of the absent {@code key}. Its other columns have arbitrary values. */
  protected final void acquireRow(long key) {
    if (table.size() < MAX_ROW_COUNT) {
      insertKey(key, 0);
    } else {
      int ordinal = (int) reuseOrdinal.get();
      reuseOrdinal.set((ordinal + 1) % MAX_ROW_COUNT);
      moveTo(ordinal);
      replaceKey(key, 0);
    }
  }
}
