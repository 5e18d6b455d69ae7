package dev.orderpipe.migration.risk;

import static dev.orderpipe.migration.risk.LongTable.ABSENT;
import static dev.orderpipe.migration.risk.RiskSettings.Column.MAX_OPEN_ORDERS;
import static dev.orderpipe.migration.risk.RiskSettings.Column.MIGRATED_ORDER_SWEEP_ROW;
import static dev.orderpipe.migration.risk.RiskSettings.Column.ORDER_SWEEP_ROW;
import static dev.orderpipe.migration.risk.RiskSettings.Column.STALE_ORDER_COUNT;

import dev.orderpipe.migration.record.AccountNumbers;
import dev.orderpipe.migration.record.FieldRules;
import dev.orderpipe.migration.record.Instruments;
import dev.orderpipe.migration.record.OrderFields;
import dev.orderpipe.protocol.record.Side;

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

  /** The rows that an order sweeps instead, while there are fewer than the limit of open orders. */
  private static final int SLOW_SWEEP_ROWS = 4;

  /** One order in so many always sweeps, so that the code is compiled before a mass cancel. */
  private static final int IDLE_SWEEP_INTERVAL = 64;

  private final LongTable orders;
  private final LongTable migratedOrders;
  private final Accounts accounts;
  private final RiskSettings settings;
  private final OrderSweeper sweeper;
  private final OrderSweeper migratedSweeper;
  private final long[] newValues = new long[COLUMN_COUNT];

  private final RowCursor order;

  /** Applies only while {@link #order} is absent. */
  private final RowCursor migratedOrder;

  OpenOrders(LongTable orders, LongTable migratedOrders, Accounts accounts, RiskSettings settings) {
    this.orders = orders;
    this.migratedOrders = migratedOrders;
    this.accounts = accounts;
    this.settings = settings;
    order = orders.createCursor();
    migratedOrder = migratedOrders.createCursor();
    sweeper =
        new OrderSweeper(
            orders,
            ORDER_SWEEP_ROW,
            row -> OrderKey.getAccount(orders, row),
            row -> orders.getValue(row, SEQUENCE),
            accounts,
            settings);
    migratedSweeper =
        new OrderSweeper(
            migratedOrders,
            MIGRATED_ORDER_SWEEP_ROW,
            row -> migratedOrders.getValue(row, MIGRATED_ACCOUNT),
            migratedOrders::getKey,
            accounts,
            settings);
  }

  long getCount() {
    return getRowCount() - settings.getValue(STALE_ORDER_COUNT);
  }

  /** Returns false if the partition holds its maximum number of open orders. */
  boolean tryAddOrder(OrderKey key, OrderFields fields, long sequence) {
    newValues[INSTRUMENT] = fields.getInstrument();
    newValues[PRICE] = fields.getPrice();
    newValues[QUANTITY] = fields.getQuantity();
    newValues[SEQUENCE] = sequence;
    if (getCount() >= settings.getValue(MAX_OPEN_ORDERS)
        || key.insertRow(orders, newValues) == ABSENT) {
      return false;
    }
    if (sequence % IDLE_SWEEP_INTERVAL == 0
        || settings.getValue(STALE_ORDER_COUNT) * SWEEP_RATIO > getRowCount()) {
      int visitCount =
          getRowCount() < settings.getValue(MAX_OPEN_ORDERS) ? SLOW_SWEEP_ROWS : SWEEP_RATIO;
      sweeper.sweepRows(visitCount);
      migratedSweeper.sweepRows(visitCount);
    }
    return true;
  }

  /**
   * Returns whether the order is open. Its account must be selected.
   *
   * @param orderSequence the order's sequence number if it may be migrated, or else 0
   */
  boolean selectOrder(OrderKey key, long orderSequence) {
    if (!key.findRow(orders, order).isAbsent()) {
      return !accounts.isMassCancelled(order.getValue(SEQUENCE));
    }
    return orderSequence != 0 && selectMigratedOrder(key.getAccount(), orderSequence);
  }

  private boolean selectMigratedOrder(int account, long orderSequence) {
    migratedOrder.moveTo(migratedOrders.findRow(orderSequence));
    return migratedOrder.getValue(MIGRATED_ACCOUNT) == AccountNumbers.widen(account)
        && !accounts.isMassCancelled(orderSequence);
  }

  /** Returns 0 for a migrated order, as do {@link #getPrice} and {@link #getOpenQuantity}. */
  long getInstrument() {
    return order.getValue(INSTRUMENT) & Instruments.MASK;
  }

  long getPrice() {
    return order.getValue(PRICE);
  }

  long getOpenQuantity() {
    return order.getValue(QUANTITY);
  }

  long getSequence() {
    return order.isAbsent() ? migratedOrder.getKey() : order.getValue(SEQUENCE);
  }

  boolean hasFill() {
    return order.isAbsent()
        ? migratedOrder.getValue(MIGRATED_RELEASED_VALUE) != 0
        : (order.getValue(INSTRUMENT) & HAS_FILL_FLAG) != 0;
  }

  /** Returns the value of a migrated order before its fills. */
  long getMigratedOriginalValue() {
    return getOpenValue() + migratedOrder.getValue(MIGRATED_RELEASED_VALUE);
  }

  long getOpenValue() {
    return order.isAbsent()
        ? migratedOrder.getValue(MIGRATED_VALUE)
        : getOpenQuantity() * getPrice();
  }

  /** Returns the part of the open value that a fill of {@code quantity} releases. */
  long computeReleasedValue(long quantity, long fillValue) {
    return order.isAbsent()
        ? Math.min(fillValue, getOpenValue())
        : Math.min(quantity, getOpenQuantity()) * getPrice();
  }

  /** A fill above the value of a migrated order may have a higher price, and leave a quantity. */
  boolean isClosedByFill(long quantity, long fillValue) {
    return order.isAbsent() ? fillValue == getOpenValue() : quantity >= getOpenQuantity();
  }

  /** Applies a fill that does not close the order. */
  void reduceOrder(long quantity, long releasedValue) {
    if (order.isAbsent()) {
      migratedOrder.addToValue(MIGRATED_VALUE, -releasedValue);
      migratedOrder.addToValue(MIGRATED_RELEASED_VALUE, releasedValue);
    } else {
      order.addToValue(QUANTITY, -quantity);
      order.setValue(INSTRUMENT, getInstrument() | HAS_FILL_FLAG);
    }
  }

  void removeOrder() {
    if (order.isAbsent()) {
      migratedOrders.removeRow(migratedOrder.getRow());
    } else {
      orders.removeRow(order.getRow());
    }
  }

  /** Closes all orders of the selected account in constant time. */
  void cancelAll(long sequence) {
    long count = accounts.getOpenOrderCount();
    if (count > 0) {
      settings.addToValue(STALE_ORDER_COUNT, count);
      accounts.recordMassCancel(sequence);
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

  /**
   * Removes the totals of the open orders from {@code fills}, which leaves those of closed ones.
   */
  void drainOrders(FillTotals fills, RiskStateVisitor visitor) {
    OrderKey key = new OrderKey(settings);
    orders.drainRows(
        row -> {
          order.moveTo(row);
          key.readRow(orders, row);
          if (isOpenOrder(key.getAccount(), getSequence())) {
            RiskStateVisitor.Totals totals = fills.removeTotals(key, getSequence());
            visitor.visitOpenOrder(
                key.getOrderId(),
                getSequence(),
                Side.get(Instruments.getSideCode(getInstrument())),
                FieldRules.decodeSymbol(Instruments.getSymbol(getInstrument())),
                getPrice(),
                getOpenQuantity(),
                hasFill() && totals.quantity() == 0 ? RiskStateVisitor.Totals.UNKNOWN : totals);
          }
        });
    migratedOrders.drainRows(
        row -> {
          long account = migratedOrders.getValue(row, MIGRATED_ACCOUNT);
          long sequence = migratedOrders.getKey(row);
          if (isOpenOrder(account, sequence)) {
            boolean hasFill = migratedOrders.getValue(row, MIGRATED_RELEASED_VALUE) != 0;
            visitor.visitOpenValue(
                account,
                sequence,
                migratedOrders.getValue(row, MIGRATED_VALUE),
                hasFill ? RiskStateVisitor.Totals.UNKNOWN : RiskStateVisitor.Totals.NONE);
          }
        });
  }

  /** A negative {@code account} is one of the {@link ScratchAccounts}. */
  private boolean isOpenOrder(long account, long sequence) {
    return account > 0 && !accounts.isMassCancelled(account, sequence);
  }
}
