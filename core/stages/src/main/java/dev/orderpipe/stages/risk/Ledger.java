package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.ScratchAccounts;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.Instruments;
import dev.orderpipe.protocol.record.NewFillDecoder;
import dev.orderpipe.protocol.record.OrderFields;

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

  Reason decideOrder(OrderKey key, OrderFields order, int sessionId, long sequence) {
    long value = multiply(order.getQuantity(), order.getPrice());
    if (value == OVERFLOW) {
      return Reason.OVERFLOW;
    }
    Reason permission = controls.checkOrder(sessionId, key.getAccount(), order, value);
    if (permission != Reason.OK) {
      return permission;
    }
    accounts.selectAccount(key.getAccount());
    if (value > accounts.getAvailableFunds()) {
      return Reason.INSUFFICIENT_FUNDS;
    }
    if (!orders.tryAddOrder(key, order, sequence)) {
      return Reason.TOO_MANY_OPEN_ORDERS;
    }
    accounts.addToOpenOrders(1, value);
    return Reason.OK;
  }

  /** Appends the decision. An acceptance has the order's fill totals. */
  void applyCancel(OrderKey key, OrderFields cancel, BatchWriter output) {
    accounts.selectAccount(key.getAccount());
    if (!orders.selectOrder(key, cancel.getOrderSequence())) {
      output.appendDecision(Reason.UNKNOWN_ORDER);
      return;
    }
    if (cancel.getInstrument() != 0 && !matchesSelectedOrder(cancel)) {
      output.appendDecision(Reason.ORDER_MISMATCH);
      return;
    }
    if (isFilledMigratedOrder(key, cancel)) {
      output.appendDecision(Reason.UNKNOWN_ORDER);
      return;
    }
    if (orders.hasFill()) {
      fills.appendCancelAcceptance(key, output);
    } else {
      output.appendDecision(Reason.OK);
    }
    accounts.addToOpenOrders(-1, -orders.getOpenValue());
    orders.removeOrder();
  }

  Reason decideMassCancel(int account, long sequence) {
    accounts.selectAccount(account);
    orders.cancelAll(sequence);
    return Reason.OK;
  }

  Reason decideFill(OrderKey key, NewFillDecoder fill, long sequence) {
    accounts.selectAccount(key.getAccount());
    long value = multiply(fill.quantity(), fill.price());
    boolean isOfToday = fill.orderDay() == settings.getTradingDay();
    boolean isOpen = isOfToday && orders.selectOrder(key, fill.orderSequence());
    long releasedValue = isOpen ? orders.computeReleasedValue(fill.quantity(), value) : 0;
    if (value == OVERFLOW || value - releasedValue > Long.MAX_VALUE - accounts.getExposure()) {
      return Reason.OVERFLOW;
    }
    if (!accounts.selectOrInsertAccount(key.getAccount())) {
      return Reason.TOO_MANY_ACCOUNTS;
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
    return isOpen ? Reason.OK : Reason.LATE_FILL;
  }

  Reason decideDeposit(int account, long amount) {
    if (!accounts.selectOrInsertAccount(account)) {
      return Reason.TOO_MANY_ACCOUNTS;
    }
    if (amount > Long.MAX_VALUE - accounts.getBalance()) {
      return Reason.OVERFLOW;
    }
    accounts.addToBalance(amount);
    return Reason.OK;
  }

  Reason decideWithdrawal(int account, long amount) {
    accounts.selectAccount(account);
    if (amount > accounts.getAvailableFunds()) {
      return Reason.INSUFFICIENT_FUNDS;
    }
    accounts.addToBalance(-amount);
    return Reason.OK;
  }

  Reason decideSettlement(int account, long amount) {
    accounts.selectAccount(account);
    if (amount > accounts.getFilledExposure()) {
      return Reason.EXCESS_SETTLEMENT;
    }
    accounts.addToFilledExposure(-amount);
    return Reason.OK;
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
