package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.risk.RiskSettings.Column.MAX_OPEN_ORDERS;
import static dev.orderpipe.stages.risk.RiskSettings.Column.MIGRATED_ORDER_SWEEP_ROW;
import static dev.orderpipe.stages.risk.RiskSettings.Column.ORDER_SWEEP_ROW;
import static dev.orderpipe.stages.risk.RiskSettings.Column.STALE_ORDER_COUNT;
import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.protocol.AccountNumbers;
import dev.orderpipe.protocol.record.Instruments;
import dev.orderpipe.protocol.record.OrderFields;
import dev.orderpipe.stages.table.LongTable;

/**
 * The open orders by key, with a cursor on the one that {@link #selectOrder} found last. An order
 * from a snapshot of format 2 is <i>migrated</i>: it has only a sequence number, an account and a
 * value.
 *
 * <p>A mass cancel visits no order, and leaves <i>stale</i> rows. While there are many of those,
 * each new order sweeps a few rows. See journal/open-orders.md.
 */
final class OpenOrders {
  private static final int INSTRUMENT = 1;
  private static final int PRICE = 2;
  private static final int QUANTITY = 3;
  private static final int SEQUENCE = 4;
  static final int COLUMN_COUNT = 5;

  /** Is set in the column INSTRUMENT. */
  private static final long HAS_FILL_FLAG = 1L << Instruments.BITS;

  private static final int MIGRATED_ACCOUNT = 0;
  private static final int MIGRATED_VALUE = 1;
  private static final int MIGRATED_RELEASED_VALUE = 2;
  static final int MIGRATED_COLUMN_COUNT = 3;

  /** An order sweeps so many rows, while more than one row in so many is stale. */
  private static final int SWEEP_RATIO = 16;

  /** A removal is a cache miss, and a few per order suffice to shrink the table. */
  private static final int MAX_REMOVALS_PER_ORDER = 4;

  /** The stale rows at the start of a sweep, and the orders that one pass adds. */
  static final double MAX_ROWS_PER_OPEN_ORDER = Math.pow(SWEEP_RATIO / (SWEEP_RATIO - 1.0), 2);

  private final LongTable orders;
  private final LongTable migratedOrders;
  private final Accounts accounts;
  private final RiskSettings settings;

  /** At most one of the two is not {@code ABSENT}. */
  private int row = ABSENT;

  private int migratedRow = ABSENT;

  OpenOrders(LongTable orders, LongTable migratedOrders, Accounts accounts, RiskSettings settings) {
    this.orders = orders;
    this.migratedOrders = migratedOrders;
    this.accounts = accounts;
    this.settings = settings;
  }

  long getCount() {
    return getRowCount() - settings.getValue(STALE_ORDER_COUNT);
  }

  /** Returns false if the partition holds its maximum number of open orders. */
  boolean tryAddOrder(OrderKey key, OrderFields fields, long sequence) {
    int newRow = getCount() < settings.getValue(MAX_OPEN_ORDERS) ? key.insertRow(orders) : ABSENT;
    if (newRow == ABSENT) {
      return false;
    }
    orders.addToValue(newRow, INSTRUMENT, fields.getInstrument());
    orders.addToValue(newRow, PRICE, fields.getPrice());
    orders.addToValue(newRow, QUANTITY, fields.getQuantity());
    orders.addToValue(newRow, SEQUENCE, sequence);
    if (settings.getValue(STALE_ORDER_COUNT) * SWEEP_RATIO > getRowCount()) {
      sweepRows(orders, ORDER_SWEEP_ROW);
      sweepRows(migratedOrders, MIGRATED_ORDER_SWEEP_ROW);
    }
    return true;
  }

  /**
   * Returns whether the order is open.
   *
   * @param orderSequence the order's sequence number if it may be migrated, or else 0
   */
  boolean selectOrder(OrderKey key, long orderSequence, int accountRow) {
    row = key.findRow(orders);
    if (row != ABSENT || orderSequence == 0) {
      migratedRow = ABSENT;
      return row != ABSENT && !accounts.isMassCancelled(accountRow, orders.getValue(row, SEQUENCE));
    }
    migratedRow = migratedOrders.findRow(orderSequence);
    return migratedOrders.getValue(migratedRow, MIGRATED_ACCOUNT)
            == AccountNumbers.widen(key.getAccount())
        && !accounts.isMassCancelled(accountRow, orderSequence);
  }

  /** Returns 0 for a migrated order, as do {@link #getPrice} and {@link #getOpenQuantity}. */
  long getInstrument() {
    return orders.getValue(row, INSTRUMENT) & Instruments.MASK;
  }

  long getPrice() {
    return orders.getValue(row, PRICE);
  }

  long getOpenQuantity() {
    return orders.getValue(row, QUANTITY);
  }

  long getSequence() {
    return row == ABSENT ? migratedOrders.getKey(migratedRow) : orders.getValue(row, SEQUENCE);
  }

  boolean hasFill() {
    return row == ABSENT
        ? migratedOrders.getValue(migratedRow, MIGRATED_RELEASED_VALUE) != 0
        : (orders.getValue(row, INSTRUMENT) & HAS_FILL_FLAG) != 0;
  }

  /** Returns the value of a migrated order before its fills. */
  long getMigratedOriginalValue() {
    return getOpenValue() + migratedOrders.getValue(migratedRow, MIGRATED_RELEASED_VALUE);
  }

  long getOpenValue() {
    return row == ABSENT
        ? migratedOrders.getValue(migratedRow, MIGRATED_VALUE)
        : getOpenQuantity() * getPrice();
  }

  /** Returns the part of the open value that a fill of {@code quantity} releases. */
  long computeReleasedValue(long quantity, long fillValue) {
    return row == ABSENT
        ? Math.min(fillValue, getOpenValue())
        : Math.min(quantity, getOpenQuantity()) * getPrice();
  }

  /** A fill above the value of a migrated order may have a higher price, and leave a quantity. */
  boolean isClosedByFill(long quantity, long fillValue) {
    return row == ABSENT ? fillValue == getOpenValue() : quantity >= getOpenQuantity();
  }

  /** Applies a fill that does not close the order. */
  void reduceOrder(long quantity, long releasedValue) {
    if (row == ABSENT) {
      migratedOrders.addToValue(migratedRow, MIGRATED_VALUE, -releasedValue);
      migratedOrders.addToValue(migratedRow, MIGRATED_RELEASED_VALUE, releasedValue);
    } else {
      orders.addToValue(row, QUANTITY, -quantity);
      orders.setValue(row, INSTRUMENT, getInstrument() | HAS_FILL_FLAG);
    }
  }

  void removeOrder() {
    if (row == ABSENT) {
      migratedOrders.removeRow(migratedRow);
    } else {
      orders.removeRow(row);
    }
  }

  /** Closes all orders of the account in constant time. */
  void cancelAll(int accountRow, long sequence) {
    long count = accounts.getOpenOrderCount(accountRow);
    if (count > 0) {
      settings.addToValue(STALE_ORDER_COUNT, count);
      accounts.recordMassCancel(accountRow, sequence);
    }
  }

  void clear() {
    orders.clear();
    migratedOrders.clear();
    settings.setValue(STALE_ORDER_COUNT, 0);
  }

  long getRowCount() {
    return orders.size() + migratedOrders.size();
  }

  private void sweepRows(LongTable table, RiskSettings.Column cursorColumn) {
    int cursor = (int) settings.getValue(cursorColumn);
    long minSize = Math.max(0, table.size() - MAX_REMOVALS_PER_ORDER);
    for (int i = 0; i < SWEEP_RATIO && table.size() > minSize; i++) {
      int sweptRow = table.findNextRow(cursor);
      if (sweptRow != ABSENT
          && (cursorColumn == ORDER_SWEEP_ROW ? isStale(sweptRow) : isStaleMigrated(sweptRow))) {
        table.removeRow(sweptRow);
        settings.addToValue(STALE_ORDER_COUNT, -1);
      }
      cursor = sweptRow == ABSENT ? 0 : sweptRow + 1;
    }
    settings.setValue(cursorColumn, cursor);
  }

  private boolean isStale(int orderRow) {
    return accounts.isMassCancelled(
        accounts.findRow(OrderKey.getAccount(orders, orderRow)),
        orders.getValue(orderRow, SEQUENCE));
  }

  private boolean isStaleMigrated(int orderRow) {
    return accounts.isMassCancelled(
        accounts.findRow(migratedOrders.getValue(orderRow, MIGRATED_ACCOUNT)),
        migratedOrders.getKey(orderRow));
  }
}
