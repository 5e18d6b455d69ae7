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
final class OpenOrders extends RowCursor {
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

  private final Accounts accounts;
  private final FillTotals fills;
  private final Symbols symbols;
  private final OrderExpiry expiry;
  private final Setting staleCount;

  /** The open orders that the next end of day keeps. */
  private final Setting earlyCount;

  /** The hash of the key that was selected last. */
  private int keyHash;

  OpenOrders(
      LongTable table,
      Accounts accounts,
      FillTotals fills,
      Symbols symbols,
      OrderExpiry expiry,
      RiskSettings settings) {
    super(table);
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

  /** Like the other overload, without a prefetch. */
  boolean selectOrder(long keyHigh, int keyLow, long sequence) {
    return selectOrder(keyHigh, keyLow, table.hashKey(toRowKey(keyHigh)), ABSENT, sequence);
  }

  /**
   * Returns whether the selected account has an open order with this key.
   *
   * @param hash the table's hash of the row key
   * @param candidateRow is probably the order's row, or is {@link LongTable#ABSENT}
   * @param sequence that of the record that is being applied
   */
  boolean selectOrder(long keyHigh, int keyLow, int hash, int candidateRow, long sequence) {
    keyHash = hash;
    long rowKey = toRowKey(keyHigh);
    long secondKey = Integer.toUnsignedLong(keyLow);
    if (candidateRow == ABSENT || !tryMoveToKey(candidateRow, rowKey, secondKey)) {
      int row = table.findHashedRow(hash, rowKey, secondKey);
      if (row == ABSENT) {
        return false;
      }
      moveTo(row);
    }
    return keepIfOpen(sequence);
  }

  /**
   * Adds and selects an order of the selected account, which has a row. {@link #selectOrder} has
   * just returned false for its key.
   *
   * @param symbolCode is from {@link Symbols#acquireCode}
   * @param price is 0 for a notional order, whose {@code quantity} is its value
   */
  void addOrder(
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
    long rowKey = toRowKey(keyHigh);
    long secondKey = Integer.toUnsignedLong(keyLow);
    long attributes =
        accounts.getRow()
            | ((long) epochDay << DAY_SHIFT)
            | ((long) sideCode << SIDE_SHIFT)
            | (isEarly ? IS_EARLY : 0)
            | (price == 0 ? IS_NOTIONAL : 0);
    addToSums(1, quantity * unitValue, isEarly);
    // A loop over the columns, as in LongTable, takes three times the instructions.
    allocateRow(
        keyHash,
        weighValue(KEY_HIGH, rowKey)
            + weighValue(KEY_LOW, secondKey)
            + weighValue(ATTRIBUTES, attributes)
            + weighValue(SEQUENCE, sequence)
            + weighValue(SYMBOL, symbolCode)
            + weighValue(PRICE, unitValue)
            + weighValue(OPEN_QUANTITY, quantity));
    long[] row = slab;
    int start = offset;
    row[start + KEY_HIGH] = rowKey;
    row[start + KEY_LOW] = secondKey;
    row[start + ATTRIBUTES] = attributes;
    row[start + SEQUENCE] = sequence;
    row[start + SYMBOL] = symbolCode;
    row[start + PRICE] = unitValue;
    row[start + OPEN_QUANTITY] = quantity;
  }

  /** Returns the date of the selected order as it was sent, or 0. */
  int getEpochDay() {
    return (char) (getValue(ATTRIBUTES) >>> DAY_SHIFT);
  }

  int getSideCode() {
    return (int) (getValue(ATTRIBUTES) >>> SIDE_SHIFT) & SIDE_MASK;
  }

  boolean isNotional() {
    return (getValue(ATTRIBUTES) & IS_NOTIONAL) != 0;
  }

  long getSequence() {
    return getValue(SEQUENCE);
  }

  long getSymbolCode() {
    return getValue(SYMBOL);
  }

  long getPrice() {
    return getValue(PRICE);
  }

  long getOpenQuantity() {
    return getValue(OPEN_QUANTITY);
  }

  /**
   * The filled value is 0 if this is. The result may be {@link FillTotals#UNKNOWN}, as may that of
   * {@link #getFilledValue}.
   */
  long getFilledQuantity() {
    return getValue(FILLED_QUANTITY);
  }

  long getFilledValue() {
    return getValue(FILLED_VALUE);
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
    addToValue(OPEN_QUANTITY, -consumedQuantity);
    addToFillTotals(quantity, value);
    if (closesOrder) {
      removeRow(Origin.FILLED_ORDER, sequence);
    }
  }

  void addToFillTotals(long quantity, long value) {
    setValue(FILLED_QUANTITY, FillTotals.addToTotal(getFilledQuantity(), quantity));
    setValue(FILLED_VALUE, FillTotals.addToTotal(getFilledValue(), value));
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
    return moveTo(row).getValue(KEY_HIGH) == 0 ? ABSENT : getAccountRow();
  }

  /** Selects the order in the occupied {@code row}, and returns whether it is no longer open. */
  boolean isStaleRow(int row) {
    moveTo(row);
    return isStale(accounts.getMassCancelSequence(getAccountRow()));
  }

  void removeStaleRow(int row, int hash, long sequence) {
    keyHash = hash;
    moveTo(row);
    removeStaleOrder(sequence);
  }

  private boolean tryMoveToKey(int row, long rowKey, long secondKey) {
    moveTo(row);
    return getValue(KEY_HIGH) == rowKey && getValue(KEY_LOW) == secondKey;
  }

  /** Returns false, and removes the selected account's row under the cursor, if that is stale. */
  private boolean keepIfOpen(long sequence) {
    Accounts account = accounts;
    Invariants.check(getAccountRow() == account.getRow(), "an order's key implies its account");
    if (isStale(account.getMassCancelSequence())) {
      removeStaleOrder(sequence);
      return false;
    }
    return true;
  }

  private int getAccountRow() {
    return (int) getValue(ATTRIBUTES);
  }

  private long computeConsumedQuantity(long quantity, long value) {
    return Math.min(isNotional() ? value : quantity, getOpenQuantity());
  }

  private boolean wasEarly() {
    return (getValue(ATTRIBUTES) & IS_EARLY) != 0;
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
    long[] row = slab;
    int start = offset;
    if (row[start + FILLED_QUANTITY] != 0) {
      moveFillTotals(origin, sequence);
    }
    symbols.releaseCode(row[start + SYMBOL]);
    recordChange(
        -(weighValue(KEY_HIGH, row[start + KEY_HIGH])
            + weighValue(KEY_LOW, row[start + KEY_LOW])
            + weighValue(ATTRIBUTES, row[start + ATTRIBUTES])
            + weighValue(SEQUENCE, row[start + SEQUENCE])
            + weighValue(SYMBOL, row[start + SYMBOL])
            + weighValue(PRICE, row[start + PRICE])
            + weighValue(OPEN_QUANTITY, row[start + OPEN_QUANTITY])));
    row[start + KEY_HIGH] = 0;
    row[start + KEY_LOW] = 0;
    row[start + ATTRIBUTES] = 0;
    row[start + SEQUENCE] = 0;
    row[start + SYMBOL] = 0;
    row[start + PRICE] = 0;
    row[start + OPEN_QUANTITY] = 0;
    releaseRow(keyHash);
  }

  private void moveFillTotals(Origin origin, long sequence) {
    fills.selectOrder(getValue(KEY_HIGH), (int) getValue(KEY_LOW), getEpochDay());
    fills.storeTotals(origin, getFilledQuantity(), getFilledValue(), sequence);
    setValue(FILLED_QUANTITY, 0);
    setValue(FILLED_VALUE, 0);
  }

  private void checkCounts() {
    Invariants.check(
        staleCount.get() >= 0 && earlyCount.get() >= 0 && earlyCount.get() <= getCount(),
        "the stale and the early orders are disjoint parts of the rows",
        staleCount.get(),
        earlyCount.get());
  }
}
