package dev.orderpipe.migration.risk;

import static dev.orderpipe.migration.risk.RiskSettings.Column.CLOSED_DAY_COUNT;

import dev.orderpipe.migration.record.AccountNumbers;

/**
 * The rows of the accounts that have had a deposit or a fill, with a cursor on the account that was
 * selected last. The getters return 0 if that has no row.
 */
final class Accounts {
  private static final int BALANCE = 0;

  // These two are stale, and read as 0, if OPEN_ORDER_DAY is not CLOSED_DAY_COUNT. So closing a day
  // visits no account.
  private static final int OPEN_VALUE = 1;
  private static final int OPEN_ORDER_COUNT = OPEN_VALUE + 1;
  private static final int OPEN_ORDER_DAY = 3;

  private static final int FILLED_EXPOSURE = 4;
  private static final int MASS_CANCEL_SEQUENCE = 5;
  static final int COLUMN_COUNT = 6;

  private final LongTable table;
  private final RowCursor cursor;
  private final RowCursor otherCursor;
  private final RiskSettings settings;

  Accounts(LongTable table, RiskSettings settings) {
    this.table = table;
    cursor = table.createCursor();
    otherCursor = table.createCursor();
    this.settings = settings;
  }

  /** Returns whether {@code account} has a row. */
  boolean selectAccount(long account) {
    return !cursor.moveTo(table.findRow(AccountNumbers.widen(account))).isAbsent();
  }

  /** The account must never get a row again, because its orders count as mass-cancelled. */
  void removeRow() {
    table.removeRow(cursor.getRow());
  }

  /** Returns false if {@code account} has no row and the table is full. */
  boolean selectOrInsertAccount(int account) {
    if (!selectAccount(account) && !settings.isAtAccountRowLimit(table)) {
      cursor.moveTo(table.insertRow(AccountNumbers.widen(account)));
    }
    return !cursor.isAbsent();
  }

  long getBalance() {
    return cursor.getValue(BALANCE);
  }

  long getExposure() {
    return getFilledExposure() + (isStale() ? 0 : cursor.getValue(OPEN_VALUE));
  }

  long getFilledExposure() {
    return cursor.getValue(FILLED_EXPOSURE);
  }

  /** The result is negative after fills above the balance. */
  long getAvailableFunds() {
    return getBalance() - getExposure();
  }

  long getOpenOrderCount() {
    return isStale() ? 0 : cursor.getValue(OPEN_ORDER_COUNT);
  }

  /** Returns whether a mass cancel has followed the account's order at {@code orderSequence}. */
  boolean isMassCancelled(long orderSequence) {
    return isMassCancelled(cursor, orderSequence);
  }

  /** Like {@link #isMassCancelled(long)}, for an account that it does not select. */
  boolean isMassCancelled(long account, long orderSequence) {
    return isMassCancelled(
        otherCursor.moveTo(table.findRow(AccountNumbers.widen(account))), orderSequence);
  }

  private static boolean isMassCancelled(RowCursor account, long orderSequence) {
    return account.isAbsent() || orderSequence < account.getValue(MASS_CANCEL_SEQUENCE);
  }

  void addToBalance(long difference) {
    cursor.addToValue(BALANCE, difference);
  }

  void addToFilledExposure(long difference) {
    cursor.addToValue(FILLED_EXPOSURE, difference);
  }

  void addToOpenOrders(int countDifference, long valueDifference) {
    if (isStale()) {
      clearOpenOrders();
    }
    cursor.addToValue(OPEN_VALUE, valueDifference);
    cursor.addToValue(OPEN_ORDER_COUNT, countDifference);
  }

  void recordMassCancel(long sequence) {
    clearOpenOrders();
    cursor.setValue(MASS_CANCEL_SEQUENCE, sequence);
  }

  void forEachAccount(RiskStateVisitor visitor) {
    for (int row = table.findNextRow(0);
        row != LongTable.ABSENT;
        row = table.findNextRow(row + 1)) {
      if (cursor.moveTo(row).getKey() > 0) {
        visitor.visitAccount(cursor.getKey(), getBalance(), getFilledExposure());
      }
    }
  }

  private void clearOpenOrders() {
    cursor.setValue(OPEN_VALUE, 0);
    cursor.setValue(OPEN_ORDER_COUNT, 0);
    cursor.setValue(OPEN_ORDER_DAY, settings.getValue(CLOSED_DAY_COUNT));
  }

  private boolean isStale() {
    return cursor.getValue(OPEN_ORDER_DAY) != settings.getValue(CLOSED_DAY_COUNT);
  }
}
