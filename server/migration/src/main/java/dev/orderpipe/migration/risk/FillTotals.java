package dev.orderpipe.migration.risk;

import static dev.orderpipe.migration.risk.RiskSettings.Column.FILL_TOTALS_INCOMPLETE;
import static dev.orderpipe.migration.risk.RiskSettings.Column.MAX_OPEN_ORDERS;

import dev.orderpipe.migration.record.CancelDecisions;
import dev.orderpipe.migration.record.OrderStatus;
import dev.orderpipe.protocol.record.BatchWriter;

/**
 * The sums of the current day's fills, by order. They are only reported, so a full table omits
 * further orders and affects no decision.
 */
final class FillTotals {
  private static final int QUANTITY = 1;
  private static final int VALUE = 2;

  /** The sequence number of the first counted fill, and COMPLETE_FLAG. */
  private static final int FIRST_SEQUENCE = 3;

  private static final long COMPLETE_FLAG = Long.MIN_VALUE;
  static final int COLUMN_COUNT = 4;

  static final int OPEN_ORDERS_PER_ROW = 8;
  private static final int MIN_CAPACITY = 1024;

  private final LongTable table;
  private final RowCursor cursor;
  private final RiskSettings settings;
  private final long[] newValues = new long[COLUMN_COUNT];

  FillTotals(LongTable table, RiskSettings settings) {
    this.table = table;
    cursor = table.createCursor();
    this.settings = settings;
  }

  void addFill(OrderKey key, long quantity, long value, boolean closesOrder, long sequence) {
    if (key.findRow(table, cursor).isAbsent() && hasCapacity()) {
      cursor.moveTo(key.insertRow(table, newValues));
    }
    if (cursor.isAbsent()) {
      settings.setValue(FILL_TOTALS_INCOMPLETE, 1);
      return;
    }
    if (cursor.getValue(QUANTITY) == 0) {
      cursor.setValue(FIRST_SEQUENCE, sequence);
    }
    addSaturating(QUANTITY, quantity);
    addSaturating(VALUE, value);
    if (closesOrder) {
      cursor.addToValue(FIRST_SEQUENCE, COMPLETE_FLAG);
    }
  }

  /** Resets the totals if they include a fill that named the ID before this order had it. */
  void discardFillsBefore(OrderKey key, long orderSequence) {
    key.findRow(table, cursor);
    if (!cursor.isAbsent() && !startsAfter(orderSequence)) {
      cursor.setValue(QUANTITY, 0);
      cursor.setValue(VALUE, 0);
    }
  }

  long getQuantity(OrderKey key, long orderSequence) {
    return getTotal(key, orderSequence, QUANTITY);
  }

  long getValue(OrderKey key, long orderSequence) {
    return getTotal(key, orderSequence, VALUE);
  }

  /** Requires an order that has had a fill. */
  void appendCancelAcceptance(OrderKey key, BatchWriter output) {
    key.findRow(table, cursor);
    CancelDecisions.appendAcceptance(
        cursor.isAbsent() ? CancelDecisions.NOT_STORED : cursor.getValue(QUANTITY),
        cursor.getValue(VALUE),
        output);
  }

  /** Returns the status of an order that was accepted on the current day, and is not open. */
  OrderStatus getClosedStatus(OrderKey key, long orderSequence) {
    key.findRow(table, cursor);
    boolean hasTotals =
        cursor.isAbsent()
            ? settings.getValue(FILL_TOTALS_INCOMPLETE) == 0
            : startsAfter(orderSequence);
    if (!hasTotals) {
      return OrderStatus.CLOSED;
    }
    return (cursor.getValue(FIRST_SEQUENCE) & COMPLETE_FLAG) != 0
        ? OrderStatus.FILLED
        : OrderStatus.CANCELLED;
  }

  void clear() {
    table.clear();
    settings.setValue(FILL_TOTALS_INCOMPLETE, 0);
  }

  private long getTotal(OrderKey key, long orderSequence, int column) {
    key.findRow(table, cursor);
    return startsAfter(orderSequence) ? cursor.getValue(column) : 0;
  }

  private boolean startsAfter(long orderSequence) {
    return (cursor.getValue(FIRST_SEQUENCE) & ~COMPLETE_FLAG) > orderSequence;
  }

  private void addSaturating(int column, long addend) {
    cursor.addToValue(column, Math.min(addend, Long.MAX_VALUE - cursor.getValue(column)));
  }

  /** After an omitted fill, a new row could hold only a part of its order's fills. */
  private boolean hasCapacity() {
    return settings.getValue(FILL_TOTALS_INCOMPLETE) == 0
        && table.size()
            < Math.max(MIN_CAPACITY, settings.getValue(MAX_OPEN_ORDERS) / OPEN_ORDERS_PER_ROW);
  }

  RiskStateVisitor.Totals removeTotals(OrderKey key, long orderSequence) {
    RiskStateVisitor.Totals totals =
        new RiskStateVisitor.Totals(getQuantity(key, orderSequence), getValue(key, orderSequence));
    if (!cursor.isAbsent()) {
      table.removeRow(cursor.getRow());
    }
    return totals;
  }

  void drainTotals(RiskStateVisitor visitor) {
    OrderKey key = new OrderKey(settings);
    table.drainRows(
        row -> {
          long firstSequence = cursor.moveTo(row).getValue(FIRST_SEQUENCE);
          if (key.readRow(table, row).getAccount() > 0 && cursor.getValue(QUANTITY) != 0) {
            visitor.visitClosedOrder(
                key.getOrderId(),
                firstSequence & ~COMPLETE_FLAG,
                new RiskStateVisitor.Totals(cursor.getValue(QUANTITY), cursor.getValue(VALUE)),
                (firstSequence & COMPLETE_FLAG) != 0);
          }
        });
  }
}
