package dev.orderpipe.simulator.check;

import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.record.CancelDecisions;
import dev.orderpipe.protocol.record.OrderStateDecoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.workload.RequestValues;
import dev.orderpipe.workload.model.ModelOrder;
import dev.orderpipe.workload.model.ModelOrder.Name;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The filled quantity and value that status queries report, also after an order has closed. */
final class FillTotalsModel {
  /** In millionths, this nearly fills 64 bits. */
  private static final BigDecimal MIN_EXTREME_TOTAL = new BigDecimal("9e12");

  private static final BigDecimal MAX_ROUNDING_ERROR = new BigDecimal("0.000001");

  /**
   * @param isExact false after a bust of more than has filled, whose value is not specified
   */
  private record Totals(
      BigDecimal quantity, BigDecimal value, int eventCount, boolean isExact, boolean mayOverflow) {
    static final Totals NONE = new Totals(BigDecimal.ZERO, BigDecimal.ZERO, 0, true, false);

    Totals addEvent(RequestValues event) {
      BigDecimal change = Quantities.toDecimal(event.quantity);
      change = event.type == RecordType.FILL ? change : change.negate();
      BigDecimal newQuantity = quantity.add(change);
      BigDecimal newValue = value.add(change.multiply(Prices.toDecimal(event.priceOrAmount)));
      return new Totals(
          newQuantity.max(BigDecimal.ZERO),
          newValue.max(BigDecimal.ZERO),
          eventCount + 1,
          isExact && newQuantity.signum() == newValue.signum() && newValue.signum() >= 0,
          mayOverflow || newQuantity.abs().max(newValue.abs()).compareTo(MIN_EXTREME_TOTAL) >= 0);
    }

    boolean matches(OrderStateDecoder state) {
      if (mayOverflow || state.filledQuantity() == CancelDecisions.NOT_STORED) {
        return mayOverflow;
      }
      BigDecimal error = Prices.toDecimal(state.filledValue()).subtract(value).abs();
      return Quantities.toDecimal(state.filledQuantity()).compareTo(quantity) == 0
          && (!isExact
              || error.compareTo(MAX_ROUNDING_ERROR.multiply(BigDecimal.valueOf(eventCount))) <= 0);
    }
  }

  /** All last names of the order share one instance. */
  private static final class ClosedOrder {
    final OrderStatus status;
    final ModelOrder.State state;

    /** Only an order with fills or replaces keeps its symbol and side. */
    final boolean keepsInstrument;

    Totals totals;

    ClosedOrder(ModelOrder order, Totals totals) {
      state = order.getState();
      status =
          state.openQuantity() == 0 && state.pendingOpenQuantity() == 0
              ? OrderStatus.FILLED
              : OrderStatus.CANCELLED;
      keepsInstrument = state.filledQuantity() != 0 || order.listNameKeys().size() > 1;
      this.totals = totals;
    }

    boolean countsEvent(RequestValues event) {
      return !keepsInstrument
          || ((event.symbol == null || event.symbol.equals(state.symbol()))
              && (event.side == Side.NULL_VAL
                  || (event.side == Side.BUY) == (state.side() == Side.BUY)));
    }
  }

  private final Map<Long, Totals> totalsBySequence = new HashMap<>();
  private final Map<Name, ClosedOrder> closedOrders = new HashMap<>();

  /** A fill preceded their order, or did not match it, so their totals are not specified. */
  private final Set<Name> namesWithUnmatchedFills = new HashSet<>();

  /** Takes an accepted request before the model applies it, and the order that it names. */
  void observeRequest(RequestValues request, Name name, @Nullable ModelOrder order) {
    if (request.type != RecordType.FILL && request.type != RecordType.BUST) {
      return;
    }
    if (order == null) {
      ClosedOrder closed = closedOrders.get(name);
      if (closed == null) {
        namesWithUnmatchedFills.add(name);
      } else if (closed.countsEvent(request)) {
        closed.totals = closed.totals.addEvent(request);
      }
    } else {
      long sequence = order.getState().sequence();
      totalsBySequence.put(
          sequence, totalsBySequence.getOrDefault(sequence, Totals.NONE).addEvent(request));
    }
  }

  void closeOrder(ModelOrder order) {
    Totals totals = totalsBySequence.remove(order.getState().sequence());
    ClosedOrder closed = new ClosedOrder(order, Objects.requireNonNullElse(totals, Totals.NONE));
    order
        .listNameKeys()
        .forEach(key -> closedOrders.put(new Name(key, order.getNameDay(key)), closed));
  }

  /** After an end of day or a change of date, the cluster need not keep them. */
  void forgetClosedOrders() {
    closedOrders.clear();
  }

  void checkOpenOrder(OrderStateDecoder state) {
    Totals totals = totalsBySequence.getOrDefault(state.sequence(), Totals.NONE);
    if (!totals.matches(state)) {
      throw new CheckFailure(FillTotalsModel.class, "got " + state + ", expected " + totals);
    }
  }

  /** The status {@code closed} says that the cluster has not kept the cause. */
  void checkClosedOrder(long key, int day, OrderStateDecoder state) {
    ClosedOrder order = closedOrders.get(new Name(key, day));
    OrderStatus status = OrderStatus.fromCode(state.status());
    if (order != null
        && !namesWithUnmatchedFills.contains(new Name(key, day))
        && status != OrderStatus.CLOSED
        && (status != order.status || !order.totals.matches(state))) {
      throw new CheckFailure(
          FillTotalsModel.class,
          "got " + state + ", expected " + order.status + " with " + order.totals);
    }
  }
}
