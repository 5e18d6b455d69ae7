package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowCursor;

/**
 * The rows of the accounts that have had a deposit or a fill, with a cursor on the account that was
 * selected last. The getters return 0 if that has no row. A row is never removed.
 *
 * <p>Invariants: no amount is negative, the exposure fits a long, and the open value is 0 if the
 * count of open orders is.
 */
final class Accounts {
  private static final int ACCOUNT = 0;
  private static final int BALANCE = 1;
  private static final int FILLED_EXPOSURE = 2;

  // The sums over the orders that were open at UPDATE_SEQUENCE, or were accepted after it.
  private static final int OPEN_VALUE = 3;
  private static final int OPEN_COUNT = OPEN_VALUE + 1;

  /** The latest event of the {@link OrderExpiry} that the sums reflect. */
  private static final int UPDATE_SEQUENCE = 5;

  private static final int MASS_CANCEL_SEQUENCE = 6;

  // The parts of OPEN_VALUE and OPEN_COUNT that the next end of day keeps.
  private static final int EARLY_VALUE = 7;
  private static final int EARLY_COUNT = EARLY_VALUE + 1;
  static final int COLUMN_COUNT = 9;

  private final LongTable table;
  private final RowCursor cursor;
  private final RiskSettings settings;
  private final OrderExpiry expiry;
  private final long[] newRow = new long[COLUMN_COUNT];

  Accounts(LongTable table, RiskSettings settings, OrderExpiry expiry) {
    this.table = table;
    cursor = table.createCursor();
    this.settings = settings;
    this.expiry = expiry;
  }

  int getCount() {
    return table.size();
  }

  /**
   * Returns whether {@code account} exists, with or without a row.
   *
   * @param candidateRow is probably the account's row, or is {@link LongTable#ABSENT}
   */
  boolean selectAccount(long account, int candidateRow) {
    if (cursor.moveTo(candidateRow).getValue(ACCOUNT) != account) {
      cursor.moveTo(table.findRow(account));
    }
    if (cursor.isAbsent()) {
      return settings.hasAccount(account);
    }
    if (cursor.getValue(UPDATE_SEQUENCE) != expiry.getLatestEventSequence()) {
      updateSums();
    }
    return true;
  }

  /** Returns the selected account's row, or {@link LongTable#ABSENT}. */
  int getRow() {
    return cursor.getRow();
  }

  boolean hasRow(long account) {
    return table.findRow(account) != ABSENT;
  }

  /** Returns false if the selected {@code account} has no row and the table is full. */
  boolean ensureRow(long account) {
    if (cursor.isAbsent() && !settings.isAtAccountRowLimit(table)) {
      insertRow(account);
    }
    return !cursor.isAbsent();
  }

  /** Adds and selects {@code account}, regardless of the limit. */
  void insertRow(long account) {
    newRow[ACCOUNT] = account;
    newRow[UPDATE_SEQUENCE] = expiry.getLatestEventSequence();
    cursor.moveTo(table.insertRow(newRow));
  }

  long getBalance() {
    return cursor.getValue(BALANCE);
  }

  long getExposure() {
    return getFilledExposure() + cursor.getValue(OPEN_VALUE);
  }

  long getFilledExposure() {
    return cursor.getValue(FILLED_EXPOSURE);
  }

  /** The result is negative after fills above the balance. */
  long getAvailableFunds() {
    return getBalance() - getExposure();
  }

  long getOpenOrderCount() {
    return cursor.getValue(OPEN_COUNT);
  }

  long getEarlyOrderCount() {
    return cursor.getValue(EARLY_COUNT);
  }

  /** Returns where the latest mass cancel closed the selected account's orders, or 0. */
  long getMassCancelSequence() {
    return cursor.getValue(MASS_CANCEL_SEQUENCE);
  }

  long getMassCancelSequence(int row) {
    return table.getValue(row, MASS_CANCEL_SEQUENCE);
  }

  void addToBalance(long difference) {
    cursor.addToValue(BALANCE, difference);
    Invariants.check(getBalance() >= 0, "a balance is not negative", getBalance(), difference);
  }

  void addToFilledExposure(long difference) {
    cursor.addToValue(FILLED_EXPOSURE, difference);
    Invariants.check(
        (getFilledExposure() | getExposure()) >= 0,
        "an exposure is not negative",
        getFilledExposure(),
        difference);
  }

  /** {@code isEarly} tells whether the next end of day keeps the order. */
  void addToOpenOrders(int countDifference, long valueDifference, boolean isEarly) {
    addToSums(OPEN_VALUE, countDifference, valueDifference);
    if (isEarly) {
      addToSums(EARLY_VALUE, countDifference, valueDifference);
    }
  }

  void recordMassCancel(long sequence) {
    setSums(OPEN_VALUE, 0, 0);
    setSums(EARLY_VALUE, 0, 0);
    cursor.setValue(MASS_CANCEL_SEQUENCE, sequence);
  }

  /** Changes no state. */
  void forEachAccount(AccountVisitor visitor) {
    for (int ordinal = 0; ordinal < table.getRowCount(); ordinal++) {
      cursor.moveTo(table.getRowAt(ordinal));
      visitor.visitAccount(
          cursor.getValue(ACCOUNT),
          getBalance(),
          getFilledExposure() + computeUnexpiredSum(OPEN_VALUE, EARLY_VALUE),
          getFilledExposure(),
          computeUnexpiredSum(OPEN_COUNT, EARLY_COUNT));
    }
  }

  private void addToSums(int valueColumn, int countDifference, long valueDifference) {
    cursor.addToValues(valueColumn, valueDifference, countDifference);
    long value = cursor.getValue(valueColumn);
    long count = cursor.getValue(valueColumn + 1);
    // The sign bit of the last term is set if count is 0 and value is positive.
    Invariants.check(
        (value | count | ((count - 1) & -value)) >= 0,
        "an account's open value agrees with its count of open orders",
        value,
        count);
  }

  private void setSums(int valueColumn, long count, long value) {
    cursor.setValue(valueColumn, value);
    cursor.setValue(valueColumn + 1, count);
  }

  /** Applies the ends of day and changes of the date since the account was last selected. */
  private void updateSums() {
    setSums(
        OPEN_VALUE,
        computeUnexpiredSum(OPEN_COUNT, EARLY_COUNT),
        computeUnexpiredSum(OPEN_VALUE, EARLY_VALUE));
    if (expiry.hasDayChangedAfter(cursor.getValue(UPDATE_SEQUENCE))) {
      setSums(EARLY_VALUE, 0, 0);
    }
    cursor.setValue(UPDATE_SEQUENCE, expiry.getLatestEventSequence());
  }

  private long computeUnexpiredSum(int column, int earlyColumn) {
    long sequence = cursor.getValue(UPDATE_SEQUENCE);
    if (expiry.hasExpiredAfter(sequence, /* isEarly= */ true)) {
      return 0;
    }
    return cursor.getValue(
        expiry.hasExpiredAfter(sequence, /* isEarly= */ false) ? earlyColumn : column);
  }
}
