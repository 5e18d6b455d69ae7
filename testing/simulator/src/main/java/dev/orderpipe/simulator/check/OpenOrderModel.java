package dev.orderpipe.simulator.check;

import static dev.orderpipe.simulator.check.LoggedRequest.UNDATED;

import dev.orderpipe.protocol.Reason;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks which open order a request names when IDs are reused across dates. The load's checker
 * covers money and limits, so this model takes those rejections as given.
 */
final class OpenOrderModel {
  private static final class OpenOrder {
    final LoggedRequest request;
    long openQuantity;

    /** Whether its date was later than the current one, which has not changed since. */
    boolean isEarly;

    OpenOrder(LoggedRequest request, boolean isEarly) {
      this.request = request;
      this.isEarly = isEarly;
      openQuantity = request.quantity();
    }
  }

  /** The rejections of a cancel or fill that do not depend on its order. */
  private static final Set<Reason> ACCOUNT_REJECTIONS =
      Set.of(Reason.OVERFLOW, Reason.TOO_MANY_ACCOUNTS);

  private final Map<Long, Map<String, OpenOrder>> ordersByAccount = new HashMap<>();
  private int currentDay;

  void changeDay(int newDay) {
    if (newDay != currentDay) {
      currentDay = newDay;
      ordersByAccount
          .values()
          .forEach(orders -> orders.values().forEach(order -> order.isEarly = false));
    }
  }

  void expireOrders() {
    ordersByAccount.values().forEach(orders -> orders.values().removeIf(order -> !order.isEarly));
  }

  /** Returns whether an order of any date with the order ID of {@code request} is open. */
  boolean hasOrder(LoggedRequest request) {
    return getOrders(request).containsKey(request.orderId());
  }

  boolean isOpen(long account, String id, int day) {
    OpenOrder order = ordersByAccount.getOrDefault(account, Map.of()).get(id);
    return order != null && order.request.day() == day;
  }

  /** Applies a request with a new key. */
  void checkDecision(LoggedRequest request, Reason reason) {
    if (reason == Reason.UNKNOWN_ACCOUNT) {
      return;
    }
    Map<String, OpenOrder> orders = getOrders(request);
    OpenOrder namedOrder = orders.get(request.orderId());
    boolean isValid =
        switch (request.type()) {
          case ORDER -> orders.containsKey(request.id()) == (reason == Reason.ID_IN_USE);
          case CANCEL -> reason == decideCancel(request, namedOrder);
          case FILL ->
              reason == decideFill(request, namedOrder) || ACCOUNT_REJECTIONS.contains(reason);
          default -> true;
        };
    if (!isValid) {
      OpenOrder order = namedOrder == null ? orders.get(request.id()) : namedOrder;
      throw new CheckFailure(
          OpenOrderModel.class,
          "%s got %s, but the open order is %s"
              .formatted(request, reason, order == null ? "none" : order.request));
    }
    if (reason == Reason.OK) {
      applyRequest(request, orders);
    }
  }

  private void applyRequest(LoggedRequest request, Map<String, OpenOrder> orders) {
    switch (request.type()) {
      case ORDER -> orders.put(request.id(), new OpenOrder(request, request.day() > currentDay));
      case CANCEL -> orders.remove(request.orderId());
      case FILL ->
          orders.computeIfPresent(
              request.orderId(),
              (_, order) -> {
                order.openQuantity -= request.quantity();
                return order.openQuantity > 0 ? order : null;
              });
      case MASS_CANCEL -> orders.clear();
      default -> {}
    }
  }

  private static Reason decideCancel(LoggedRequest cancel, @Nullable OpenOrder order) {
    if (order == null || !matchesDate(cancel, order.request.day())) {
      return Reason.UNKNOWN_ORDER;
    }
    return order.request.matchesInstrument(cancel.symbol(), cancel.side())
        ? Reason.OK
        : Reason.ORDER_MISMATCH;
  }

  private static boolean matchesDate(LoggedRequest cancel, int orderDay) {
    return cancel.orderDay() == UNDATED
        ? cancel.day() == UNDATED || orderDay <= cancel.day()
        : orderDay == cancel.orderDay();
  }

  private static Reason decideFill(LoggedRequest fill, @Nullable OpenOrder order) {
    return order != null && order.request.day() == fill.orderDay() ? Reason.OK : Reason.LATE_FILL;
  }

  private Map<String, OpenOrder> getOrders(LoggedRequest request) {
    return ordersByAccount.computeIfAbsent(request.account(), _ -> new HashMap<>());
  }
}
