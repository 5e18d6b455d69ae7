package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.ForwardedRequest;

/**
 * The rules of the requests of an account, which exists and is selected in {@link Accounts}. A
 * rejection changes nothing, and only a fill raises an exposure above the balance. {@link
 * OpenOrders#selectOrder} describes {@code keyHash} and {@code candidateRow}.
 */
final class Ledger {
  private static final long OVERFLOW = -1;

  private final Setting maxOpenOrders;
  private final Accounts accounts;
  private final OpenOrders orders;
  private final FillTotals fills;
  private final Symbols symbols;
  private final Controls controls;

  Ledger(RiskState state) {
    maxOpenOrders = state.settings.maxOpenOrders;
    accounts = state.accounts;
    orders = state.orders;
    fills = state.fills;
    symbols = state.symbols;
    controls = state.controls;
  }

  Reason decideOrder(ForwardedRequest order, int keyHash, int sessionId, long sequence) {
    if (selectOrder(order, keyHash, ABSENT, sequence)) {
      return Reason.ID_IN_USE;
    }
    long value = computeValue(order);
    if (value == OVERFLOW) {
      return Reason.OVERFLOW;
    }
    Reason permission = controls.checkOrder(order, value, sessionId);
    if (permission != Reason.OK) {
      return permission;
    }
    if (value > accounts.getAvailableFunds()) {
      return Reason.INSUFFICIENT_FUNDS;
    }
    long symbolCode =
        orders.getCount() < maxOpenOrders.get() ? symbols.acquireCode(order) : Symbols.NO_ROW;
    if (symbolCode == Symbols.NO_ROW) {
      return Reason.TOO_MANY_OPEN_ORDERS;
    }
    orders.addOrder(
        order.getKeyHigh(),
        order.getKeyLow(),
        order.getEpochDay(),
        sequence,
        order.getSideCode(),
        symbolCode,
        order.getPriceOrAmount(),
        order.getQuantity());
    return Reason.OK;
  }

  /** After {@code OK}, the order is selected and {@link OpenOrders#cancelOrder} must follow. */
  Reason checkCancel(ForwardedRequest cancel, int keyHash, int candidateRow, long sequence) {
    if (!selectOrder(cancel, keyHash, candidateRow, sequence) || !matchesSelectedOrderDay(cancel)) {
      return Reason.UNKNOWN_ORDER;
    }
    boolean isUnconditional = (cancel.getSideCode() | cancel.getSymbolLength()) == 0;
    return isUnconditional || matchesSelectedOrder(cancel) ? Reason.OK : Reason.ORDER_MISMATCH;
  }

  private boolean matchesSelectedOrderDay(ForwardedRequest cancel) {
    return cancel.isOrderDay()
        ? orders.getEpochDay()
            == (cancel.getEpochDay() == TradingDays.UNDATED_ORDER_EPOCH_DAY
                ? TradingDays.NONE
                : cancel.getEpochDay())
        : cancel.getEpochDay() == 0 || cancel.getEpochDay() >= orders.getEpochDay();
  }

  Reason decideMassCancel(long sequence) {
    orders.cancelAll(sequence);
    return Reason.OK;
  }

  Reason decideFill(ForwardedRequest fill, int keyHash, int candidateRow, long sequence) {
    long value = computeValue(fill);
    if (value == OVERFLOW) {
      return Reason.OVERFLOW;
    }
    boolean isOpen =
        selectOrder(fill, keyHash, candidateRow, sequence)
            && fill.getEpochDay() == orders.getEpochDay();
    long releasedValue = isOpen ? orders.computeReleasedValue(fill.getQuantity(), value) : 0;
    if (value - releasedValue > Long.MAX_VALUE - accounts.getExposure()) {
      return Reason.OVERFLOW;
    }
    if (!accounts.ensureRow(fill.getAccount())) {
      return Reason.TOO_MANY_ACCOUNTS;
    }
    if (isOpen) {
      orders.fillOrder(fill.getQuantity(), value, sequence);
    } else {
      fills.selectOrder(
          OpenOrders.toRowKey(fill.getKeyHigh()), fill.getKeyLow(), fill.getEpochDay());
      fills.addLateFill(fill.getQuantity(), value, sequence);
    }
    accounts.addToFilledExposure(value);
    return isOpen ? Reason.OK : Reason.LATE_FILL;
  }

  Reason decideDeposit(long account, long amount) {
    if (!accounts.ensureRow(account)) {
      return Reason.TOO_MANY_ACCOUNTS;
    }
    if (amount > Long.MAX_VALUE - accounts.getBalance()) {
      return Reason.OVERFLOW;
    }
    accounts.addToBalance(amount);
    return Reason.OK;
  }

  Reason decideWithdrawal(long amount) {
    if (amount > accounts.getAvailableFunds()) {
      return Reason.INSUFFICIENT_FUNDS;
    }
    accounts.addToBalance(-amount);
    return Reason.OK;
  }

  Reason decideSettlement(long amount) {
    if (amount > accounts.getFilledExposure()) {
      return Reason.EXCESS_SETTLEMENT;
    }
    accounts.addToFilledExposure(-amount);
    return Reason.OK;
  }

  private boolean selectOrder(
      ForwardedRequest request, int keyHash, int candidateRow, long sequence) {
    return orders.selectOrder(
        request.getKeyHigh(), request.getKeyLow(), keyHash, candidateRow, sequence);
  }

  private boolean matchesSelectedOrder(ForwardedRequest cancel) {
    return isEqualOrAbsent(cancel.getSideCode(), orders.getSideCode())
        && isEqualOrAbsent(symbols.findCode(cancel), orders.getSymbolCode());
  }

  private static boolean isEqualOrAbsent(long expected, long actual) {
    return expected == 0 || actual == 0 || expected == actual;
  }

  /** Returns the product of the positive quantity and price, or {@link #OVERFLOW}. */
  private static long computeValue(ForwardedRequest request) {
    long quantity = request.getQuantity();
    long price = request.getPriceOrAmount();
    // Math.multiplyHigh is a slow call before C2 has run, and most factors are small.
    boolean isSmall = (quantity | price) >>> (Integer.SIZE - 1) == 0;
    return isSmall || quantity <= Long.MAX_VALUE / price ? quantity * price : OVERFLOW;
  }
}
