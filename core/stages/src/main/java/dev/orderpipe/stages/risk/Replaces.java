package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowCursor;

/**
 * The replaces whose IDs name an order's row, with a cursor. An order refers to its newest one, and
 * a pending replace to the one that is in effect. Each has its order's key, because those rows
 * move.
 */
final class Replaces extends RowCursor {
  // The key is like that of OrderRows.
  private static final int KEY_HIGH = 0;
  private static final int SECOND_KEY = 1;
  static final int KEY_COLUMN_COUNT = 2;
  private static final int ORDER_KEY_HIGH = 2;

  /** The replace's epoch day above the lower 32 bits of its order's key. */
  private static final int DAY_AND_ORDER_KEY_LOW = 3;

  // The remaining columns matter only while it is pending.
  private static final int PREVIOUS_ROW = 4;
  private static final int OPEN_QUANTITY = 5;
  private static final int UNIT_VALUE = 6;
  private static final int LIMIT_PRICE = 7;

  /** The smaller of the two versions' quantities, which an open quantity of 0 no longer implies. */
  private static final int SMALLER_QUANTITY = 8;

  static final int COLUMN_COUNT = 9;

  private final RiskSettings settings;

  Replaces(LongTable table, RiskSettings settings) {
    super(table);
    this.settings = settings;
  }

  int getCount() {
    return table.size();
  }

  boolean hasRoom() {
    return table.size() < settings.getMaxReplaces();
  }

  boolean mayHaveHash(int hash) {
    LongTable rows = table;
    return rows.size() > 0 && rows.mayHaveHash(hash);
  }

  /** {@code hash} is that of {@code rowKey}, which is equal in all tables. */
  boolean selectKey(int hash, long rowKey, long secondKey) {
    return !moveTo(table.findHashedRow(hash, rowKey, secondKey)).isAbsent();
  }

  /** Adds and selects the pending {@code replace} of {@code order}. */
  void addReplace(PlannedRequest replace, OrderRows order, long openQuantity, long unitValue) {
    long rowKey = OrderRows.toRowKey(replace.getOwnKeyHigh());
    long secondKey = OrderRows.toSecondKey(order.getAccountRow(), replace.getOwnKeyLow());
    long dayAndKeyLow =
        ((long) replace.getOwnEpochDay() << Integer.SIZE)
            | Integer.toUnsignedLong(order.getKeyLow());
    long smallerQuantity =
        Quantities.compare(openQuantity, order.getOpenQuantity()) <= 0
            ? replace.getQuantity()
            : Decimals.addQuantities(order.getOpenQuantity(), order.getFilledQuantity());
    beginInsertion(table.hashKey(rowKey));
    endChange(
        writeValue(KEY_HIGH, rowKey)
            + writeValue(SECOND_KEY, secondKey)
            + writeValue(ORDER_KEY_HIGH, order.getRowKey())
            + writeValue(DAY_AND_ORDER_KEY_LOW, dayAndKeyLow)
            + writeValue(PREVIOUS_ROW, order.getReplaceRow() + 1L)
            + writeValue(OPEN_QUANTITY, openQuantity)
            + writeValue(UNIT_VALUE, unitValue)
            + writeValue(LIMIT_PRICE, replace.getPriceOrAmount())
            + writeValue(SMALLER_QUANTITY, smallerQuantity));
  }

  Replaces selectRow(int row) {
    moveTo(row);
    return this;
  }

  void removeSelectedRow() {
    endChange(
        beginRemoval(table.hashKey(getRowKey()))
            + writeValue(ORDER_KEY_HIGH, 0)
            + writeValue(DAY_AND_ORDER_KEY_LOW, 0)
            + writeValue(PREVIOUS_ROW, 0)
            + writeValue(OPEN_QUANTITY, 0)
            + writeValue(UNIT_VALUE, 0)
            + writeValue(LIMIT_PRICE, 0)
            + writeValue(SMALLER_QUANTITY, 0));
  }

  long getRowKey() {
    return getValue(KEY_HIGH);
  }

  int getKeyLow() {
    return (int) getValue(SECOND_KEY);
  }

  /** Returns the previous row of the selected one, which no longer refers to it. */
  int detachPreviousRow() {
    int previous = getPreviousRow();
    setValue(PREVIOUS_ROW, 0);
    return previous;
  }

  int getPreviousRow() {
    return (int) getValue(PREVIOUS_ROW) - 1;
  }

  long getOrderRowKey() {
    return getValue(ORDER_KEY_HIGH);
  }

  int getOrderKeyLow() {
    return (int) getValue(DAY_AND_ORDER_KEY_LOW);
  }

  int getEpochDay() {
    return (int) (getValue(DAY_AND_ORDER_KEY_LOW) >>> Integer.SIZE);
  }

  long getOpenQuantity() {
    return getValue(OPEN_QUANTITY);
  }

  void setOpenQuantity(long quantity) {
    setValue(OPEN_QUANTITY, quantity);
  }

  long getSmallerQuantity() {
    return getValue(SMALLER_QUANTITY);
  }

  long getUnitValue() {
    return getValue(UNIT_VALUE);
  }

  long getLimitPrice() {
    return getValue(LIMIT_PRICE);
  }
}
