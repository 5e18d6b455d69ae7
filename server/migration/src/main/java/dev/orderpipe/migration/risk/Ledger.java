package dev.orderpipe.migration.risk;

import dev.orderpipe.migration.record.Instruments;
import dev.orderpipe.migration.record.LegacyReason;
import dev.orderpipe.migration.record.NewFillDecoder;
import dev.orderpipe.migration.record.OrderFields;
import dev.orderpipe.migration.record.OutputRecords;
import dev.orderpipe.migration.record.ScratchAccounts;
import dev.orderpipe.protocol.record.BatchWriter;

/**
 * Decides the requests of accounts that exist. A rejection changes nothing. Every account satisfies
 * {@code 0 <= exposure}, and only a fill raises the exposure above the balance.
 */
final class Ledger {
  private static final long OVERFLOW = -1;

  private final RiskSettings settings;
  private final Accounts accounts;
  private final OpenOrders orders;
  private final FillTotals fills;
  private final Controls controls;
  private final MigratedOrderMatcher migratedOrderMatcher = new MigratedOrderMatcher();

  Ledger(RiskTables tables) {
    settings = tables.settings;
    accounts = tables.accounts;
    orders = tables.orders;
    fills = tables.fills;
    controls = tables.controls;
  }

  LegacyReason decideOrder(OrderKey key, OrderFields order, int sessionId, long sequence) {
    long value = multiply(order.getQuantity(), order.getPrice());
    if (value == OVERFLOW) {
      return LegacyReason.OVERFLOW;
    }
    LegacyReason permission = controls.checkOrder(sessionId, key.getAccount(), order, value);
    if (permission != LegacyReason.OK) {
      return permission;
    }
    accounts.selectAccount(key.getAccount());
    if (value > accounts.getAvailableFunds()) {
      return LegacyReason.INSUFFICIENT_FUNDS;
    }
    if (!orders.tryAddOrder(key, order, sequence)) {
      return LegacyReason.TOO_MANY_OPEN_ORDERS;
    }
    accounts.addToOpenOrders(1, value);
    return LegacyReason.OK;
  }

  /** Appends the decision. An acceptance has the order's fill totals. */
  void applyCancel(OrderKey key, OrderFields cancel, BatchWriter output) {
    accounts.selectAccount(key.getAccount());
    if (!orders.selectOrder(key, cancel.getOrderSequence())) {
      OutputRecords.appendDecision(output, LegacyReason.UNKNOWN_ORDER);
      return;
    }
    if (cancel.getInstrument() != 0 && !matchesSelectedOrder(cancel)) {
      OutputRecords.appendDecision(output, LegacyReason.ORDER_MISMATCH);
      return;
    }
    if (isFilledMigratedOrder(key, cancel)) {
      OutputRecords.appendDecision(output, LegacyReason.UNKNOWN_ORDER);
      return;
    }
    if (orders.hasFill()) {
      fills.appendCancelAcceptance(key, output);
    } else {
      OutputRecords.appendDecision(output, LegacyReason.OK);
    }
    accounts.addToOpenOrders(-1, -orders.getOpenValue());
    orders.removeOrder();
  }

  LegacyReason decideMassCancel(int account, long sequence) {
    accounts.selectAccount(account);
    orders.cancelAll(sequence);
    return LegacyReason.OK;
  }

  LegacyReason decideFill(OrderKey key, NewFillDecoder fill, long sequence) {
    accounts.selectAccount(key.getAccount());
    long value = multiply(fill.quantity(), fill.price());
    boolean isOfToday = fill.orderDay() == settings.getTradingDay();
    boolean isOpen = isOfToday && orders.selectOrder(key, fill.orderSequence());
    long releasedValue = isOpen ? orders.computeReleasedValue(fill.quantity(), value) : 0;
    if (value == OVERFLOW || value - releasedValue > Long.MAX_VALUE - accounts.getExposure()) {
      return LegacyReason.OVERFLOW;
    }
    if (!accounts.selectOrInsertAccount(key.getAccount())) {
      return LegacyReason.TOO_MANY_ACCOUNTS;
    }
    boolean closesOrder = isOpen && orders.isClosedByFill(fill.quantity(), value);
    if (isOpen) {
      fills.discardFillsBefore(key, orders.getSequence());
    }
    if (closesOrder) {
      orders.removeOrder();
    } else if (isOpen) {
      orders.reduceOrder(fill.quantity(), releasedValue);
    }
    accounts.addToOpenOrders(closesOrder ? -1 : 0, -releasedValue);
    accounts.addToFilledExposure(value);
    if (isOfToday) {
      fills.addFill(key, fill.quantity(), value, closesOrder, sequence);
    }
    return isOpen ? LegacyReason.OK : LegacyReason.LATE_FILL;
  }

  LegacyReason decideDeposit(int account, long amount) {
    if (!accounts.selectOrInsertAccount(account)) {
      return LegacyReason.TOO_MANY_ACCOUNTS;
    }
    if (amount > Long.MAX_VALUE - accounts.getBalance()) {
      return LegacyReason.OVERFLOW;
    }
    accounts.addToBalance(amount);
    return LegacyReason.OK;
  }

  LegacyReason decideWithdrawal(int account, long amount) {
    accounts.selectAccount(account);
    if (amount > accounts.getAvailableFunds()) {
      return LegacyReason.INSUFFICIENT_FUNDS;
    }
    accounts.addToBalance(-amount);
    return LegacyReason.OK;
  }

  LegacyReason decideSettlement(int account, long amount) {
    accounts.selectAccount(account);
    if (amount > accounts.getFilledExposure()) {
      return LegacyReason.EXCESS_SETTLEMENT;
    }
    accounts.addToFilledExposure(-amount);
    return LegacyReason.OK;
  }

  /** Expires all open orders. */
  void closeDay() {
    orders.clear();
    fills.clear();
    settings.setValue(RiskSettings.Column.HAS_KEY_COLLISION, 0);
    settings.addToValue(RiskSettings.Column.CLOSED_DAY_COUNT, 1);
  }

  /** Removes the {@link ScratchAccounts}, and closes their orders. */
  void removeScratchAccounts() {
    if (settings.hasScratchAccounts()) {
      settings.setValue(RiskSettings.Column.SCRATCH_ACCOUNTS_REMOVED, 1);
      for (int i = 0; i < ScratchAccounts.COUNT; i++) {
        if (accounts.selectAccount(ScratchAccounts.FIRST + i)) {
          orders.cancelAll(Long.MAX_VALUE);
          accounts.removeRow();
        }
      }
    }
  }

  private boolean matchesSelectedOrder(OrderFields cancel) {
    return orders.getInstrument() == 0
        ? migratedOrderMatcher.matches(orders.getMigratedOriginalValue(), cancel)
        : Instruments.matches(orders.getInstrument(), cancel.getInstrument());
  }

  /** Only a cancel's symbol, which has matched, reveals the quantity of a migrated order. */
  private boolean isFilledMigratedOrder(OrderKey key, OrderFields cancel) {
    return cancel.comparesFilledQuantity()
        && cancel.getInstrument() != 0
        && orders.getInstrument() == 0
        && fills.getQuantity(key, orders.getSequence())
            >= migratedOrderMatcher.getMatchedQuantity();
  }

  /** Returns the product of two positive numbers, or {@link #OVERFLOW}. */
  private static long multiply(long quantity, long price) {
    long value = quantity * price;
    return Math.multiplyHigh(quantity, price) != 0 || value < 0 ? OVERFLOW : value;
  }
}
