package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.record.ForwardedRequest;

/**
 * A shortcut that accepts the commonest orders and cancels of credit accounts, which saves a sixth
 * of their time; see journal/broker-rules.md. It rejects nothing: the {@link OrderRules} decide
 * every request that it declines. Where it accepts, they would produce the same output and rows.
 */
final class PlainOrderPath {
  private final RiskState state;
  private final Accounts accounts;
  private final OpenOrders orders;

  // Copies of state that only the other paths change.
  private int currentDay;
  private long maxOpenOrders;

  PlainOrderPath(RiskState state) {
    this.state = state;
    accounts = state.accounts;
    orders = state.orders;
  }

  /** Returns whether {@link #tryAccept} may be called, until another path applies a record. */
  boolean prepare() {
    currentDay = (int) state.settings.currentDay.get();
    maxOpenOrders = state.settings.maxOpenOrders.get();
    return state.controls.isEmpty()
        && (state.instruments.getCount() | state.replaces.getCount()) == 0;
  }

  /** Returns false, and changes nothing, unless the request is plain and accepted as {@code OK}. */
  boolean tryAccept(PlannedRequest request) {
    return request.type == ForwardedRequest.ORDER_CODE
        ? tryAcceptOrder(request)
        : request.type == ForwardedRequest.CANCEL_CODE && tryAcceptCancel(request);
  }

  private boolean tryAcceptOrder(PlannedRequest order) {
    long quantity = order.getQuantity();
    long price = order.getPriceOrAmount();
    // Small factors have no fraction and no overflow. A market order has a variant.
    if ((((quantity | price) >>> (Integer.SIZE - 1)) | order.getVariant() | order.getClientHash())
            != 0
        || order.getSymbolLength() > Long.BYTES
        || order.getEpochDay() > currentDay) {
      return false;
    }
    OpenOrders rows = orders;
    long rowKey = OrderRows.toRowKey(order.getKeyHigh());
    long secondKey = OrderRows.toSecondKey(order.accountRow, order.getKeyLow());
    // The rows include the stale ones, so this bound is safe.
    if (!rows.canInsertKey(order.keyHash, rowKey, secondKey, maxOpenOrders)
        || !accounts.tryAddToPlainAccount(order, order.sequence, 1, quantity * price)) {
      return false;
    }
    int attributes =
        OrderRows.encodeAttributes(order.getEpochDay(), order.getSideCode(), OrderExpiry.DAY);
    rows.insertRow(
        order.keyHash,
        rowKey,
        secondKey,
        attributes,
        order.sequence,
        order.getSymbolWord(0),
        price,
        quantity);
    return true;
  }

  private boolean tryAcceptCancel(PlannedRequest cancel) {
    OpenOrders rows = orders;
    if (cancel.isOrderDay() || !rows.tryMoveToPlainRow(cancel)) {
      return false;
    }
    long value = rows.getOpenQuantity() * rows.getUnitValue();
    if (!accounts.tryAddToPlainAccount(cancel, rows.getSequence(), -1, -value)) {
      return false;
    }
    rows.deleteRow(cancel.keyHash);
    return true;
  }
}
