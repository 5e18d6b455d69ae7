package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowCursor;

/**
 * The layout of an order's row, whose key is the secret hash of its account and ID, and a cursor.
 * {@link OpenOrders} keeps everything that depends on a row consistent with it.
 *
 * <p>A <i>notional</i> order has the price 1, and its open quantity is an amount of money: a fill
 * consumes its own value. It has neither a symbol nor a side.
 */
class OrderRows extends RowCursor {
  private static final int KEY_HIGH = 0;

  /** The account's row above the lower 32 bits of the hash. */
  private static final int SECOND_KEY = 1;

  static final int KEY_COLUMN_COUNT = 2;

  /**
   * From the lowest bit: the epoch day, the side, the lifetime, flags, and a replace's row plus 1.
   */
  private static final int ATTRIBUTES = 2;

  private static final int SEQUENCE = 3;

  /** The position's row in a cash account, and else the code of {@link Instruments}. */
  private static final int SYMBOL = 4;

  /** The price at which the open quantity is reserved, with the multiplier and any credit. */
  private static final int UNIT_VALUE = 5;

  private static final int OPEN_QUANTITY = 6;
  private static final int FILLED_QUANTITY = 7;

  /** The sum of quantity times price, in the form of a price, and without the multiplier. */
  private static final int FILLED_VALUE = 8;

  /** The limit less the unit value, which may wrap around. It is 0 for most orders. */
  private static final int LIMIT_OFFSET = 9;

  private static final int CLIENT_HASH = 10;
  static final int COLUMN_COUNT = 11;

  private static final int SIDE_SHIFT = 16;
  private static final int LIFETIME_SHIFT = 18;
  private static final int FIELD_MASK = 3;
  private static final int REPLACE_SHIFT = 32;
  static final int IS_NOTIONAL = 1 << 21;
  static final int IS_MARKET = 1 << 22;
  static final int IS_IOC = 1 << 23;
  static final int IS_CASH = 1 << 24;

  /** Set for a cash account's sell or covering buy. */
  static final int CLAIMS_POSITION = 1 << 25;

  static final int IS_CANCEL_PENDING = 1 << 26;
  static final int IS_REPLACE_PENDING = 1 << 27;

  /**
   * Set if its client's kill switch has recalled the order. Other recalls compare sequence numbers.
   */
  static final int IS_RECALLED = 1 << 28;

  /** Set permanently by the order's first replace, pending cancel or bust. */
  static final int WAS_CHANGED = 1 << 29;

  /**
   * If these bits are 0, the order is a day order without a claim or pending replace, and changes
   * only its account's total.
   */
  static final int AFFECTS_OTHER_SUMS =
      (FIELD_MASK << LIFETIME_SHIFT) | CLAIMS_POSITION | IS_REPLACE_PENDING;

  private final OrderOwners owners;

  /** {@code table} has been loaded. */
  OrderRows(LongTable table, OrderOwners owners) {
    super(table);
    this.owners = owners;
    for (int ordinal = 0; ordinal < table.getRowCount(); ordinal++) {
      moveToOrdinal(ordinal);
      owners.setOwner(ordinal, getAccountRow());
    }
  }

  /** Returns column 0 of the row of an order, which must not be 0. */
  static long toRowKey(long keyHigh) {
    return keyHigh == 0 ? 1 : keyHigh;
  }

  static long toSecondKey(int accountRow, int keyLow) {
    return ((long) accountRow << Integer.SIZE) | Integer.toUnsignedLong(keyLow);
  }

  /** Returns the attributes of a new order, to which the caller may add flags. */
  static int encodeAttributes(int epochDay, int sideCode, int lifetime) {
    return epochDay | (sideCode << SIDE_SHIFT) | (lifetime << LIFETIME_SHIFT);
  }

  final int getRowCount() {
    return table.getRowCount();
  }

  /** Returns whether the row is occupied. */
  final boolean moveToOrdinal(int ordinal) {
    return moveTo(ordinal).getValue(KEY_HIGH) != 0;
  }

  /**
   * Moves to the last row of {@code accountRow} from the ordinal {@code start} to before {@code
   * end}, and returns its ordinal, or else {@link LongTable#ABSENT}.
   */
  final int moveToPreviousRow(int accountRow, int start, int end) {
    int ordinal = end;
    do {
      ordinal = owners.findPreviousCandidate(accountRow, start, ordinal);
    } while (ordinal != ABSENT && !(moveToOrdinal(ordinal) && getAccountRow() == accountRow));
    return ordinal;
  }

  /** See {@link LongTable#dropLastRow}. */
  final void dropLastRow() {
    int row = table.dropLastRow();
    if (row != ABSENT) {
      moveTo(row);
      owners.setOwner(row, getAccountRow());
    }
  }

  final long getRowKey() {
    return getValue(KEY_HIGH);
  }

  final int getKeyLow() {
    return (int) getValue(SECOND_KEY);
  }

  final int getAccountRow() {
    return (int) (getValue(SECOND_KEY) >>> Integer.SIZE);
  }

  /** Returns the date of the order as it was sent, or 0. */
  final int getEpochDay() {
    return (char) getValue(ATTRIBUTES);
  }

  final int getSideCode() {
    return (int) (getValue(ATTRIBUTES) >>> SIDE_SHIFT) & FIELD_MASK;
  }

  /** Returns the lifetime of {@link OrderExpiry} with which it was accepted. */
  final int getInitialLifetime() {
    return (int) (getValue(ATTRIBUTES) >>> LIFETIME_SHIFT) & FIELD_MASK;
  }

  /** Returns whether it has any of {@code flags}. */
  final boolean hasFlag(int flags) {
    return (getValue(ATTRIBUTES) & flags) != 0;
  }

  final void setFlag(int flag, boolean isSet) {
    setValue(ATTRIBUTES, (getValue(ATTRIBUTES) & ~(long) flag) | (isSet ? flag : 0));
  }

  /** Returns the row of its newest replace, or {@link LongTable#ABSENT}. */
  final int getReplaceRow() {
    return (int) (getValue(ATTRIBUTES) >>> REPLACE_SHIFT) - 1;
  }

  final long getSequence() {
    return getValue(SEQUENCE);
  }

  /** Requires a credit account's order. */
  final long getSymbolCode() {
    return getValue(SYMBOL);
  }

  /** Returns {@link LongTable#ABSENT} for a credit account's order. */
  final int getPositionRow() {
    return hasFlag(IS_CASH) ? (int) getValue(SYMBOL) : ABSENT;
  }

  final long getUnitValue() {
    return getValue(UNIT_VALUE);
  }

  /** Returns 0 for a market order. */
  final long getLimitPrice() {
    return getValue(UNIT_VALUE) + getValue(LIMIT_OFFSET);
  }

  final long getClientHash() {
    return getValue(CLIENT_HASH);
  }

  final long getOpenQuantity() {
    return getValue(OPEN_QUANTITY);
  }

  /**
   * The filled value is 0 if this is. The result may be {@link FillTotals#UNKNOWN}, as may that of
   * {@link #getFilledValue}.
   */
  final long getFilledQuantity() {
    return getValue(FILLED_QUANTITY);
  }

  final long getFilledValue() {
    return getValue(FILLED_VALUE);
  }

  final void setFillTotals(long quantity, long value) {
    beginChange();
    endChange(
        writeValue(FILLED_QUANTITY, quantity)
            + writeValue(FILLED_VALUE, quantity == 0 ? 0 : value));
  }

  /** Returns 1 if its closing stores fill totals, and else 0, without a branch to mispredict. */
  final int countHistory() {
    long bits = getFilledQuantity() | (getValue(ATTRIBUTES) >>> REPLACE_SHIFT);
    return (int) ((bits | -bits) >>> (Long.SIZE - 1));
  }

  protected final boolean tryMoveToKey(int row, long rowKey, long secondKey) {
    moveTo(row);
    return getValue(KEY_HIGH) == rowKey && getValue(SECOND_KEY) == secondKey;
  }

  protected final void setReplaceRow(int row) {
    setValue(
        ATTRIBUTES,
        Integer.toUnsignedLong((int) getValue(ATTRIBUTES)) | ((row + 1L) << REPLACE_SHIFT));
  }

  protected final void setOpenQuantity(long quantity) {
    setValue(OPEN_QUANTITY, quantity);
  }

  protected final void setPrices(long limitPrice, long unitValue) {
    beginChange();
    endChange(writeValue(UNIT_VALUE, unitValue) + writeValue(LIMIT_OFFSET, limitPrice - unitValue));
  }

  /** Adds and selects a row. {@code hash} is that of {@code rowKey}. */
  final void insertRow(
      int hash,
      long rowKey,
      long secondKey,
      long attributes,
      long sequence,
      long symbol,
      long unitValue,
      long quantity,
      long limitPrice,
      long clientHash) {
    // A loop over the columns, as in LongTable, takes three times the instructions.
    beginInsertion(hash);
    endChange(
        writeValue(KEY_HIGH, rowKey)
            + writeValue(SECOND_KEY, secondKey)
            + writeValue(ATTRIBUTES, attributes)
            + writeValue(SEQUENCE, sequence)
            + writeValue(SYMBOL, symbol)
            + writeValue(UNIT_VALUE, unitValue)
            + writeValue(OPEN_QUANTITY, quantity)
            + writeValue(LIMIT_OFFSET, limitPrice - unitValue)
            + writeValue(CLIENT_HASH, clientHash));
    owners.setOwner(getRow(), (int) (secondKey >>> Integer.SIZE));
  }

  /** Removes the selected row, whose fill totals are 0. {@code hash} is that of its key. */
  final void deleteRow(int hash) {
    endChange(
        beginRemoval(hash)
            + writeValue(ATTRIBUTES, 0)
            + writeValue(SEQUENCE, 0)
            + writeValue(SYMBOL, 0)
            + writeValue(UNIT_VALUE, 0)
            + writeValue(OPEN_QUANTITY, 0)
            + writeValue(LIMIT_OFFSET, 0)
            + writeValue(CLIENT_HASH, 0));
  }
}
