package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.stages.risk.FillTotals.Origin;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowCursor;

/**
 * The open orders by the secret hash of their account and ID, with a cursor on the one that was
 * selected last. It keeps the sums of the selected account in {@link Accounts} current.
 *
 * <p>A mass cancel and an end of day visit no order, and leave <i>stale</i> rows. A stale row is
 * removed when its key is next used, or by the {@link OrderSweeper}.
 *
 * <p>A <i>notional</i> order has the price 1, and its open quantity is an amount of money: a fill
 * consumes its own value. It has neither a symbol nor a side.
 */
final class OpenOrders {
  private static final int KEY_HIGH = 0;
  private static final int KEY_LOW = 1;
  static final int KEY_COLUMN_COUNT = 2;

  /** From the lowest bit: the account's row in 32 bits, the epoch day in 16, the side and flags. */
  private static final int ATTRIBUTES = 2;

  private static final int SEQUENCE = 3;
  private static final int SYMBOL = 4;
  private static final int PRICE = 5;
  private static final int OPEN_QUANTITY = 6;
  private static final int FILLED_QUANTITY = 7;
  private static final int FILLED_VALUE = 8;
  static final int COLUMN_COUNT = 9;

  private static final int DAY_SHIFT = 32;
  private static final int SIDE_SHIFT = 48;
  private static final int SIDE_MASK = 3;
  private static final long IS_EARLY = 1L << 50;
  private static final long IS_NOTIONAL = 1L << 51;

  private final LongTable table;
  private final RowCursor cursor;
  private final Accounts accounts;
  private final FillTotals fills;
  private final Symbols symbols;
  private final OrderExpiry expiry;
  private final Setting staleCount;

  /** The open orders that the next end of day keeps. */
  private final Setting earlyCount;

  private final long[] newRow = new long[COLUMN_COUNT];

  OpenOrders(
      LongTable table,
      Accounts accounts,
      FillTotals fills,
      Symbols symbols,
      OrderExpiry expiry,
      RiskSettings settings) {
    this.table = table;
    cursor = table.createCursor();
    this.accounts = accounts;
    this.fills = fills;
    this.symbols = symbols;
    this.expiry = expiry;
    staleCount = settings.staleOrderCount;
    earlyCount = settings.earlyOrderCount;
  }

  /** Returns column 0 of the row of an order, which must not be 0. */
  static long toRowKey(long keyHigh) {
    return keyHigh == 0 ? 1 : keyHigh;
  }

  long getCount() {
    return table.size() - staleCount.get();
  }

  /**
   * Returns whether the selected account has an open order with this key.
   *
   * @param candidateRow is probably the order's row, or is {@link LongTable#ABSENT}
   * @param sequence that of the record that is being applied
   */
  boolean selectOrder(long keyHigh, int keyLow, int candidateRow, long sequence) {
    long rowKey = toRowKey(keyHigh);
    long secondKey = Integer.toUnsignedLong(keyLow);
    cursor.moveTo(candidateRow);
    if (cursor.getValue(KEY_HIGH) != rowKey || cursor.getValue(KEY_LOW) != secondKey) {
      if (cursor.moveTo(table.findRow(rowKey, secondKey)).isAbsent()) {
        return false;
      }
    }
    Invariants.check(
        getAccountRow() == accounts.getRow(), "an order's key implies its account", rowKey, keyLow);
    if (isStale(accounts.getMassCancelSequence())) {
      removeStaleOrder(sequence);
      return false;
    }
    return true;
  }

  /**
   * Adds an order of the selected account, which has a row and no open order with this key.
   *
   * @param symbolCode is from {@link Symbols#acquireCode}
   * @param price is 0 for a notional order, whose {@code quantity} is its value
   * @return its row
   */
  int addOrder(
      long keyHigh,
      int keyLow,
      int epochDay,
      long sequence,
      int sideCode,
      long symbolCode,
      long price,
      long quantity) {
    boolean isEarly = expiry.isEarlyDay(epochDay);
    long unitValue = Math.max(1, price);
    long[] row = newRow;
    row[KEY_HIGH] = toRowKey(keyHigh);
    row[KEY_LOW] = Integer.toUnsignedLong(keyLow);
    row[ATTRIBUTES] =
        accounts.getRow()
            | ((long) epochDay << DAY_SHIFT)
            | ((long) sideCode << SIDE_SHIFT)
            | (isEarly ? IS_EARLY : 0)
            | (price == 0 ? IS_NOTIONAL : 0);
    row[SEQUENCE] = sequence;
    row[SYMBOL] = symbolCode;
    row[PRICE] = unitValue;
    row[OPEN_QUANTITY] = quantity;
    addToSums(1, quantity * unitValue, isEarly);
    return table.insertRow(row);
  }

  /** Returns the date of the selected order as it was sent, or 0. */
  int getEpochDay() {
    return (char) (cursor.getValue(ATTRIBUTES) >>> DAY_SHIFT);
  }

  int getSideCode() {
    return (int) (cursor.getValue(ATTRIBUTES) >>> SIDE_SHIFT) & SIDE_MASK;
  }

  boolean isNotional() {
    return (cursor.getValue(ATTRIBUTES) & IS_NOTIONAL) != 0;
  }

  long getSequence() {
    return cursor.getValue(SEQUENCE);
  }

  long getSymbolCode() {
    return cursor.getValue(SYMBOL);
  }

  long getPrice() {
    return cursor.getValue(PRICE);
  }

  long getOpenQuantity() {
    return cursor.getValue(OPEN_QUANTITY);
  }

  /** The result may be {@link FillTotals#UNKNOWN}, as may that of {@link #getFilledValue}. */
  long getFilledQuantity() {
    return cursor.getValue(FILLED_QUANTITY);
  }

  long getFilledValue() {
    return cursor.getValue(FILLED_VALUE);
  }

  /** Returns the part of the selected order's open value that a fill releases. */
  long computeReleasedValue(long quantity, long value) {
    return computeConsumedQuantity(quantity, value) * getPrice();
  }

  void fillOrder(long quantity, long value, long sequence) {
    // A fill above a notional order's value may have a better price, and leave shares open.
    boolean closesOrder = isNotional() ? value == getOpenQuantity() : quantity >= getOpenQuantity();
    long consumedQuantity = computeConsumedQuantity(quantity, value);
    addToSums(closesOrder ? -1 : 0, -consumedQuantity * getPrice(), isStillEarly());
    cursor.addToValue(OPEN_QUANTITY, -consumedQuantity);
    addToFillTotals(cursor.getRow(), quantity, value);
    if (closesOrder) {
      removeRow(Origin.FILLED_ORDER, sequence);
    }
  }

  /** Selects the order in {@code row}, and adds to its totals. */
  void addToFillTotals(int row, long quantity, long value) {
    cursor.moveTo(row);
    cursor.setValue(FILLED_QUANTITY, FillTotals.addToTotal(getFilledQuantity(), quantity));
    cursor.setValue(FILLED_VALUE, FillTotals.addToTotal(getFilledValue(), value));
  }

  void cancelOrder(long sequence) {
    addToSums(-1, -getOpenQuantity() * getPrice(), isStillEarly());
    removeRow(Origin.CANCELLED_OR_EXPIRED_ORDER, sequence);
  }

  /** Closes all orders of the selected account in constant time. */
  void cancelAll(long sequence) {
    if (accounts.getOpenOrderCount() > 0) {
      staleCount.add(accounts.getOpenOrderCount());
      earlyCount.add(-accounts.getEarlyOrderCount());
      accounts.recordMassCancel(sequence);
      checkCounts();
    }
  }

  /** Takes constant time. */
  void expireOrders(long sequence) {
    expiry.expireOrders(sequence);
    staleCount.set(table.size() - earlyCount.get());
    checkCounts();
  }

  /** Returns false, and changes nothing, if {@code epochDay} already is the current date. */
  boolean beginDay(int epochDay, long sequence) {
    boolean isNewDay = expiry.beginDay(epochDay, sequence);
    if (isNewDay) {
      earlyCount.set(0);
    }
    return isNewDay;
  }

  /** Returns the row of the account of the order in {@code row}, or ABSENT if that is vacant. */
  int findAccountRow(int row) {
    return cursor.moveTo(row).getValue(KEY_HIGH) == 0 ? ABSENT : getAccountRow();
  }

  /** Selects the order in the occupied {@code row}, and returns whether it is no longer open. */
  boolean isStaleRow(int row) {
    cursor.moveTo(row);
    return isStale(accounts.getMassCancelSequence(getAccountRow()));
  }

  void removeStaleRow(int row, long sequence) {
    cursor.moveTo(row);
    removeStaleOrder(sequence);
  }

  private int getAccountRow() {
    return (int) cursor.getValue(ATTRIBUTES);
  }

  private long computeConsumedQuantity(long quantity, long value) {
    return Math.min(isNotional() ? value : quantity, getOpenQuantity());
  }

  private boolean wasEarly() {
    return (cursor.getValue(ATTRIBUTES) & IS_EARLY) != 0;
  }

  private boolean isStillEarly() {
    return wasEarly() && !expiry.hasDayChangedAfter(getSequence());
  }

  private boolean isStale(long massCancelSequence) {
    long sequence = getSequence();
    return sequence < massCancelSequence || expiry.hasExpiredAfter(sequence, wasEarly());
  }

  private void addToSums(int countDifference, long valueDifference, boolean isEarly) {
    accounts.addToOpenOrders(countDifference, valueDifference, isEarly);
    if (isEarly) {
      earlyCount.add(countDifference);
    }
  }

  private void removeStaleOrder(long sequence) {
    removeRow(Origin.CANCELLED_OR_EXPIRED_ORDER, sequence);
    staleCount.add(-1);
    checkCounts();
  }

  private void removeRow(Origin origin, long sequence) {
    if (getFilledQuantity() != 0) {
      fills.selectOrder(cursor.getValue(KEY_HIGH), (int) cursor.getValue(KEY_LOW), getEpochDay());
      fills.storeTotals(origin, getFilledQuantity(), getFilledValue(), sequence);
    }
    symbols.releaseCode(getSymbolCode());
    table.removeRow(cursor.getRow());
  }

  private void checkCounts() {
    Invariants.check(
        staleCount.get() >= 0 && earlyCount.get() >= 0 && earlyCount.get() <= getCount(),
        "the stale and the early orders are disjoint parts of the rows",
        staleCount.get(),
        earlyCount.get());
  }
}
