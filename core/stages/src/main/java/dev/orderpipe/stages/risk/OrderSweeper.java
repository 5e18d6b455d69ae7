package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.risk.RiskSettings.Column.STALE_ORDER_COUNT;
import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowPrefetcher;
import java.util.function.IntToLongFunction;

/** Frees the stale rows of one table of {@link OpenOrders}, a few at a time. */
final class OrderSweeper {
  private static final int PREFETCHED_ROW_COUNT = 64;

  /** A few per new order suffice to shrink the table. */
  private static final int MAX_REMOVALS_PER_STEP = 4;

  private final LongTable table;
  private final RiskSettings.Column cursorColumn;
  private final IntToLongFunction accountOfRow;
  private final IntToLongFunction sequenceOfRow;
  private final Accounts accounts;
  private final RiskSettings settings;
  private final RowPrefetcher indexPrefetcher;
  private final int[] prefetchedRows = new int[PREFETCHED_ROW_COUNT];
  private int visitsUntilPrefetch;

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
    indexPrefetcher = new RowPrefetcher(table, RowPrefetcher.Operation.INSERT);
  }

  void sweepRows(int maxVisitCount) {
    int cursor = (int) settings.getValue(cursorColumn);
    long minSize = Math.max(0, table.size() - MAX_REMOVALS_PER_STEP);
    for (int i = 0; i < maxVisitCount && table.size() > minSize; i++) {
      if (--visitsUntilPrefetch < 0) {
        prefetchRows(cursor);
      }
      int row = table.findNextRow(cursor);
      if (row != ABSENT && isStale(row)) {
        table.removeRow(row);
        settings.addToValue(STALE_ORDER_COUNT, -1);
      }
      cursor = row == ABSENT ? 0 : row + 1;
    }
    settings.setValue(cursorColumn, cursor);
  }

  /** Loads the accounts of the next rows, and then the index entries of the stale ones. */
  private void prefetchRows(int cursor) {
    int count = 0;
    for (int row = table.findNextRow(cursor);
        row != ABSENT && count < prefetchedRows.length;
        row = table.findNextRow(row + 1)) {
      prefetchedRows[count++] = row;
      accounts.getRowCache().addPrefetchKey(accountOfRow.applyAsLong(row));
    }
    accounts.getRowCache().prefetchRows();
    for (int i = 0; i < count; i++) {
      if (isStale(prefetchedRows[i])) {
        indexPrefetcher.addKey(table.getKey(prefetchedRows[i]));
      }
    }
    indexPrefetcher.prefetchRows();
    visitsUntilPrefetch = prefetchedRows.length - 1;
  }

  private boolean isStale(int row) {
    return accounts.isMassCancelled(accountOfRow.applyAsLong(row), sequenceOfRow.applyAsLong(row));
  }
}
