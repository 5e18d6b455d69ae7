package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.risk.RiskSettings.Column.CLOSED_DAY_COUNT;

import dev.orderpipe.protocol.AccountNumbers;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowCache;

/**
 * The rows of the accounts that have had a deposit or a fill. The getters return 0 for the row
 * {@link LongTable#ABSENT}.
 */
final class Accounts {
  private static final int BALANCE = 0;

  // These two are stale, and read as 0, if OPEN_ORDER_DAY is not CLOSED_DAY_COUNT. So closing a day
  // visits no account.
  private static final int OPEN_VALUE = 1;
  private static final int OPEN_ORDER_COUNT = 2;
  private static final int OPEN_ORDER_DAY = 3;

  private static final int FILLED_EXPOSURE = 4;
  private static final int MASS_CANCEL_SEQUENCE = 5;
  static final int COLUMN_COUNT = 6;

  private final LongTable table;
  private final RowCache rowCache;
  private final RiskSettings settings;

  Accounts(LongTable table, RiskSettings settings) {
    this.table = table;
    rowCache = new RowCache(table);
    this.settings = settings;
  }

  int findRow(long account) {
    return rowCache.findRow(AccountNumbers.widen(account));
  }

  /** The account must never get a row again, because its orders count as mass-cancelled. */
  void removeRow(int row) {
    table.removeRow(row);
  }

  RowCache getRowCache() {
    return rowCache;
  }

  /** Returns {@link LongTable#ABSENT} if the account has no row and the table is full. */
  int findOrInsertRow(int account) {
    int row = findRow(account);
    return row != LongTable.ABSENT || settings.isAtAccountRowLimit(table)
        ? row
        : table.insertRow(AccountNumbers.widen(account));
  }

  long getBalance(int row) {
    return table.getValue(row, BALANCE);
  }

  long getExposure(int row) {
    return getFilledExposure(row) + (isStale(row) ? 0 : table.getValue(row, OPEN_VALUE));
  }

  long getFilledExposure(int row) {
    return table.getValue(row, FILLED_EXPOSURE);
  }

  /** The result is negative after fills above the balance. */
  long getAvailableFunds(int row) {
    return getBalance(row) - getExposure(row);
  }

  long getOpenOrderCount(int row) {
    return isStale(row) ? 0 : table.getValue(row, OPEN_ORDER_COUNT);
  }

  /** Returns whether a mass cancel has followed the account's order at {@code orderSequence}. */
  boolean isMassCancelled(int row, long orderSequence) {
    return row == LongTable.ABSENT || orderSequence < table.getValue(row, MASS_CANCEL_SEQUENCE);
  }

  void addToBalance(int row, long difference) {
    table.addToValue(row, BALANCE, difference);
  }

  void addToFilledExposure(int row, long difference) {
    table.addToValue(row, FILLED_EXPOSURE, difference);
  }

  void addToOpenOrders(int row, int countDifference, long valueDifference) {
    if (isStale(row)) {
      clearOpenOrders(row);
    }
    table.addToValue(row, OPEN_VALUE, valueDifference);
    table.addToValue(row, OPEN_ORDER_COUNT, countDifference);
  }

  void recordMassCancel(int row, long sequence) {
    clearOpenOrders(row);
    table.setValue(row, MASS_CANCEL_SEQUENCE, sequence);
  }

  void forEachAccount(AccountVisitor visitor) {
    for (int row = table.findNextRow(0);
        row != LongTable.ABSENT;
        row = table.findNextRow(row + 1)) {
      if (table.getKey(row) > 0) {
        visitor.visitAccount(
            table.getKey(row),
            getBalance(row),
            getExposure(row),
            getFilledExposure(row),
            getOpenOrderCount(row));
      }
    }
  }

  private void clearOpenOrders(int row) {
    table.setValue(row, OPEN_VALUE, 0);
    table.setValue(row, OPEN_ORDER_COUNT, 0);
    table.setValue(row, OPEN_ORDER_DAY, settings.getValue(CLOSED_DAY_COUNT));
  }

  private boolean isStale(int row) {
    return table.getValue(row, OPEN_ORDER_DAY) != settings.getValue(CLOSED_DAY_COUNT);
  }
}
