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
final class Accounts extends RowCursor {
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

  /** Keeps the array within 256 KB, beyond which ZGC relocates it slowly. */
  private static final int CACHED_ACCOUNT_COUNT = 65_000;

  /** By account, if that is a small number: its row plus 1. It spares the index's cache miss. */
  private final int[] cachedRows = new int[CACHED_ACCOUNT_COUNT];

  private final RiskSettings settings;
  private final OrderExpiry expiry;
  private final long[] newRow = new long[COLUMN_COUNT];

  Accounts(LongTable table, RiskSettings settings, OrderExpiry expiry) {
    super(table);
    this.settings = settings;
    this.expiry = expiry;
    for (int ordinal = 0; ordinal < table.getRowCount(); ordinal++) {
      cacheRow(table.getValue(table.getRowAt(ordinal), ACCOUNT), table.getRowAt(ordinal));
    }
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
    moveTo(candidateRow);
    return (candidateRow != ABSENT
            && getValue(ACCOUNT) == account
            && getValue(UPDATE_SEQUENCE) == expiry.getLatestEventSequence())
        || findAndUpdateAccount(account);
  }

  /** Returns the row of {@code account} if it is cached, and else {@link LongTable#ABSENT}. */
  int getCachedRow(long account) {
    // Account 0 never has a row. A branch would be mispredicted if only some accounts are cached.
    long isCachedMask = ~account & (account - CACHED_ACCOUNT_COUNT);
    return cachedRows[(int) (account & (isCachedMask >> (Long.SIZE - 1)))] - 1;
  }

  boolean hasRow(long account) {
    return table.findRow(account) != ABSENT;
  }

  /** Returns false if the selected {@code account} has no row and the table is full. */
  boolean ensureRow(long account) {
    if (isAbsent() && !settings.isAtAccountRowLimit(table)) {
      insertRow(account);
    }
    return !isAbsent();
  }

  /** Adds and selects {@code account}, regardless of the limit. */
  void insertRow(long account) {
    newRow[ACCOUNT] = account;
    newRow[UPDATE_SEQUENCE] = expiry.getLatestEventSequence();
    moveTo(table.insertRow(newRow));
    cacheRow(account, getRow());
  }

  long getBalance() {
    return getValue(BALANCE);
  }

  long getExposure() {
    return getFilledExposure() + getValue(OPEN_VALUE);
  }

  long getFilledExposure() {
    return getValue(FILLED_EXPOSURE);
  }

  /** The result is negative after fills above the balance. */
  long getAvailableFunds() {
    long[] row = slab;
    return row[offset + BALANCE] - row[offset + FILLED_EXPOSURE] - row[offset + OPEN_VALUE];
  }

  long getOpenOrderCount() {
    return getValue(OPEN_COUNT);
  }

  long getEarlyOrderCount() {
    return getValue(EARLY_COUNT);
  }

  /** Returns where the latest mass cancel closed the selected account's orders, or 0. */
  long getMassCancelSequence() {
    return getValue(MASS_CANCEL_SEQUENCE);
  }

  long getMassCancelSequence(int row) {
    return table.getValue(row, MASS_CANCEL_SEQUENCE);
  }

  void addToBalance(long difference) {
    addToValue(BALANCE, difference);
    Invariants.check(getBalance() >= 0, "a balance is not negative", getBalance(), difference);
  }

  void addToFilledExposure(long difference) {
    addToValue(FILLED_EXPOSURE, difference);
    Invariants.check(
        (getFilledExposure() | getExposure()) >= 0,
        "an exposure is not negative",
        getFilledExposure(),
        difference);
  }

  /** {@code isEarly} tells whether the next end of day keeps the order. */
  void addToOpenOrders(int countDifference, long valueDifference, boolean isEarly) {
    long[] row = slab;
    int start = offset;
    recordChange(weighValue(OPEN_VALUE, valueDifference) + weighValue(OPEN_COUNT, countDifference));
    row[start + OPEN_VALUE] += valueDifference;
    row[start + OPEN_COUNT] += countDifference;
    checkSums(row[start + OPEN_COUNT], row[start + OPEN_VALUE]);
    if (isEarly) {
      addToEarlySums(countDifference, valueDifference);
    }
  }

  void recordMassCancel(long sequence) {
    setSums(OPEN_VALUE, 0, 0);
    setSums(EARLY_VALUE, 0, 0);
    setValue(MASS_CANCEL_SEQUENCE, sequence);
  }

  /** Changes no state. */
  void forEachAccount(AccountVisitor visitor) {
    for (int ordinal = 0; ordinal < table.getRowCount(); ordinal++) {
      moveTo(table.getRowAt(ordinal));
      visitor.visitAccount(
          getValue(ACCOUNT),
          getBalance(),
          getFilledExposure() + computeUnexpiredSum(OPEN_VALUE, EARLY_VALUE),
          getFilledExposure(),
          computeUnexpiredSum(OPEN_COUNT, EARLY_COUNT));
    }
  }

  private boolean findAndUpdateAccount(long account) {
    if (getValue(ACCOUNT) != account) {
      moveTo(table.findRow(account));
    }
    if (isAbsent()) {
      return settings.hasAccount(account);
    }
    if (getValue(UPDATE_SEQUENCE) != expiry.getLatestEventSequence()) {
      updateSums();
    }
    return true;
  }

  private void cacheRow(long account, int row) {
    if (account > 0 && account < CACHED_ACCOUNT_COUNT) {
      cachedRows[(int) account] = row + 1;
    }
  }

  private void addToEarlySums(int countDifference, long valueDifference) {
    addToValue(EARLY_VALUE, valueDifference);
    addToValue(EARLY_COUNT, countDifference);
    checkSums(getValue(EARLY_COUNT), getValue(EARLY_VALUE));
  }

  private static void checkSums(long count, long value) {
    // The sign bit of the last term is set if count is 0 and value is positive.
    Invariants.check(
        (value | count | ((count - 1) & -value)) >= 0,
        "an account's open value agrees with its count of open orders",
        value,
        count);
  }

  private void setSums(int valueColumn, long count, long value) {
    setValue(valueColumn, value);
    setValue(valueColumn + 1, count);
  }

  /** Applies the ends of day and changes of the date since the account was last selected. */
  private void updateSums() {
    setSums(
        OPEN_VALUE,
        computeUnexpiredSum(OPEN_COUNT, EARLY_COUNT),
        computeUnexpiredSum(OPEN_VALUE, EARLY_VALUE));
    if (expiry.hasDayChangedAfter(getValue(UPDATE_SEQUENCE))) {
      setSums(EARLY_VALUE, 0, 0);
    }
    setValue(UPDATE_SEQUENCE, expiry.getLatestEventSequence());
  }

  private long computeUnexpiredSum(int column, int earlyColumn) {
    long sequence = getValue(UPDATE_SEQUENCE);
    if (expiry.hasExpiredAfter(sequence, /* isEarly= */ true)) {
      return 0;
    }
    return getValue(expiry.hasExpiredAfter(sequence, /* isEarly= */ false) ? earlyColumn : column);
  }
}
