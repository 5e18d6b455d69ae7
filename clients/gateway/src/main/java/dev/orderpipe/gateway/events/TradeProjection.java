package dev.orderpipe.gateway.events;

import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestReader;
import dev.orderpipe.protocol.record.Side;
import java.io.IOException;
import java.math.BigDecimal;

/** The part of {@link OrderProjection} for fills and busts. */
final class TradeProjection {
  /** Bounds the search for the fill that a bust reverses. */
  private static final int MAX_SEARCHED_EVENTS = 4096;

  private final OrderEvent earlierEvent = new OrderEvent();
  private final OrderEditor editor;
  private final OrderBook book;
  private final OrderEvent order;
  private final RequestReader request;

  TradeProjection(OrderEditor editor) {
    this.editor = editor;
    book = editor.book;
    order = editor.order;
    request = editor.request;
  }

  void applyTrade(boolean isFill) throws IOException {
    if (!trySelectTradedOrder()) {
      return;
    }
    boolean isMatch = matchesOrder();
    if (isMatch && order.isOpen() && editor.reason == Reason.LATE_FILL) {
      // An unfinished kill switch of its client has closed it. That event gets the preceding
      // sequence number, so that this fill is still applied if the process dies between the two.
      order.closure = OrderEvent.Closure.CANCELLED;
      editor.appendEvent(
          OrderChange.CANCELLED,
          RecordType.KILL_SWITCH,
          Reason.OK,
          editor.record.getSequence() - 1);
      book.reserveBytes(OrderEvent.MAX_ENCODED_BYTES);
      if (!trySelectTradedOrder()) {
        return;
      }
    }
    OrderEvent.copyText(request.decodeId(), order.detailId);
    order.lastQuantity = request.getQuantity();
    order.lastPrice = request.getPrice();
    if (!isMatch) {
      OrderEvent.copyText(request.getSymbol(), order.lastSymbol);
      order.lastSideCode = request.getSideCode();
      editor.appendEvent(OrderChange.UNMATCHED_TRADE);
      return;
    }
    BigDecimal quantity = Quantities.toDecimal(order.lastQuantity);
    BigDecimal value = quantity.multiply(Prices.toDecimal(order.lastPrice));
    if (!isFill) {
      findBustedFill();
      order.filledQuantity = order.filledQuantity.subtract(quantity).max(BigDecimal.ZERO);
      order.filledValue =
          order.filledQuantity.signum() == 0
              ? BigDecimal.ZERO
              : order.filledValue.subtract(value).max(BigDecimal.ZERO);
      editor.appendEvent(OrderChange.BUST);
      return;
    }
    order.filledQuantity = order.filledQuantity.add(quantity);
    order.filledValue = order.filledValue.add(value);
    if (order.isOpen()
        && order.computeOpenQuantity().signum() == 0
        && order.computeUnfilledQuantity(order.pendingQuantity).signum() == 0) {
      order.closure = OrderEvent.Closure.FILLED;
    }
    editor.appendEvent(OrderChange.FILL);
  }

  private boolean trySelectTradedOrder() {
    boolean isSelected =
        editor.trySelectOpenOrder(/* isVenueEvent= */ true)
            || editor.trySelectOrder(
                book.index.findClosedOrder(
                    request.getAccount(), request.decodeOrderId(), request.getOrderEpochDay()))
            || editor.trySelectByFormerName(/* isOpen= */ false);
    return isSelected && order.decision.outcome() == Outcome.ACCEPTED;
  }

  /** A trade with another symbol or direction than the order that it names changes no order. */
  private boolean matchesOrder() {
    int buyCode = Side.BUY.value();
    return (request.getSymbolLength() == 0
            || OrderEditor.isEqual(request.getSymbol(), order.symbol))
        && (request.getSideCode() == 0
            || (request.getSideCode() == buyCode) == (order.sideCode == buyCode));
  }

  /** Finds the latest stored fill with the bust's values that no other bust has reversed. */
  private void findBustedFill() {
    int bustCount = 0;
    long offset = order.previousOffset;
    for (int count = 0; count < MAX_SEARCHED_EVENTS && book.ring.isStored(offset); count++) {
      book.readEvent(offset, earlierEvent);
      if (earlierEvent.change != OrderChange.UNMATCHED_TRADE
          && earlierEvent.lastQuantity == order.lastQuantity
          && earlierEvent.lastPrice == order.lastPrice) {
        bustCount += earlierEvent.change == OrderChange.BUST ? 1 : -1;
      }
      if (bustCount < 0) {
        order.bustedPartition = earlierEvent.partition;
        order.bustedSequence = earlierEvent.sequence;
        return;
      }
      offset = earlierEvent.previousOffset;
    }
  }
}
