package dev.orderpipe.migration.risk;

import static dev.orderpipe.migration.risk.LongTable.ABSENT;
import static dev.orderpipe.migration.risk.RiskSettings.Column.STALE_ORDER_COUNT;

import java.util.function.IntToLongFunction;

/** Frees the stale rows of one table of {@link OpenOrders}, a few at a time. */
final class OrderSweeper {

  /** A few per new order suffice to shrink the table. */
  private static final int MAX_REMOVALS_PER_STEP = 4;

  private final LongTable table;
  private final RiskSettings.Column cursorColumn;
  private final IntToLongFunction accountOfRow;
  private final IntToLongFunction sequenceOfRow;
  private final Accounts accounts;
  private final RiskSettings settings;

  OrderSweeper(
      LongTable table,
      RiskSettings.Column cursorColumn,
      IntToLongFunction accountOfRow,
      IntToLongFunction sequenceOfRow,
      Accounts accounts,
      RiskSettings settings) {
    this.table = table;
    this.cursorColumn = cursorColumn;
    this.accountOfRow = accountOfRow;
    this.sequenceOfRow = sequenceOfRow;
    this.accounts = accounts;
    this.settings = settings;
  }

  void sweepRows(int maxVisitCount) {
    int cursor = (int) settings.getValue(cursorColumn);
    long minSize = Math.max(0, table.size() - MAX_REMOVALS_PER_STEP);
    for (int i = 0; i < maxVisitCount && table.size() > minSize; i++) {
      int row = table.findNextRow(cursor);
      if (row != ABSENT && isStale(row)) {
        table.removeRow(row);
        settings.addToValue(STALE_ORDER_COUNT, -1);
      }
      cursor = row == ABSENT ? 0 : row + 1;
    }
    settings.setValue(cursorColumn, cursor);
  }

  private boolean isStale(int row) {
    return accounts.isMassCancelled(accountOfRow.applyAsLong(row), sequenceOfRow.applyAsLong(row));
  }
}
