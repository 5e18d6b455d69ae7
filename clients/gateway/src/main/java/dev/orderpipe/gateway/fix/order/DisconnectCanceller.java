package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.client.Request;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.gateway.dispatch.Pipeline;
import dev.orderpipe.gateway.events.OrderEvent;
import dev.orderpipe.gateway.events.OrderEvents;
import dev.orderpipe.gateway.events.Subscription;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.TimeInForce;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Cancels the orders that a client has sent through this gateway before its connection ended,
 * except those that are good till cancelled. The cancels name no client, so their reports are
 * unsolicited.
 */
final class DisconnectCanceller {
  private static final int MAX_UNANSWERED_CANCELS = 1024;

  private static final String ID_PREFIX = "disconnect-";

  private record Disconnection(Subscription client, Barrier barrier) {}

  private final Map<String, Disconnection> disconnectionsByClient = new HashMap<>();
  private final Deque<OrderEvents.OpenOrder> unsentOrders = new ArrayDeque<>();
  private final Request cancel = new Request();
  private final OrderApplication.Context context;
  private int unansweredCount;

  DisconnectCanceller(OrderApplication.Context context) {
    this.context = context;
  }

  /** Returns whether any gateway's canceller has sent the cancel of {@code event}. */
  static boolean isOwnCancel(OrderEvent event) {
    return event.cancelClientHash == 0 && event.cancelId.toString().startsWith(ID_PREFIX);
  }

  /** A later disconnection of the same client covers an earlier one. */
  void addDisconnection(Subscription client) {
    if (client.cancelsOnDisconnect()) {
      disconnectionsByClient.put(
          client.getName(), new Disconnection(client, new Barrier(context.pipeline())));
    }
  }

  boolean hasWork() {
    return !disconnectionsByClient.isEmpty() || !unsentOrders.isEmpty();
  }

  void runStep() {
    OrderEvents events = context.events();
    Long2ObjectHashMap<Disconnection> dueByClient = new Long2ObjectHashMap<>();
    for (Disconnection each : disconnectionsByClient.values()) {
      if (each.barrier.isPassedBy(
          (partition, sequence) -> events.getAppliedSequence(partition) >= sequence)) {
        dueByClient.put(each.client.getClientHash(), each);
      }
    }
    List<OrderEvents.OpenOrder> orders =
        dueByClient.isEmpty()
            ? null
            : events.tryListOpenOrders(
                order -> isCancelled(order, dueByClient.get(order.clientHash)));
    if (orders != null) {
      unsentOrders.addAll(orders);
      dueByClient.values().forEach(each -> disconnectionsByClient.remove(each.client.getName()));
    }
    for (int count = unsentOrders.size();
        count > 0 && unansweredCount < MAX_UNANSWERED_CANCELS;
        count--) {
      submitCancel(unsentOrders.removeFirst());
    }
  }

  private boolean isCancelled(OrderEvent order, @Nullable Disconnection disconnection) {
    return disconnection != null
        && order.orderGatewayId == context.gatewayId()
        && order.timeInForce != TimeInForce.GTC
        && order.getStatus() != OrderStatus.PENDING_CANCEL
        && disconnection.barrier.follows(
            context.events().findLoggingPartition(order.account, order.orderSequence),
            order.orderSequence);
  }

  /** Each attempt has a new ID, because cancelling an order twice only gives a rejection. */
  private void submitCancel(OrderEvents.OpenOrder order) {
    Pipeline pipeline = context.pipeline();
    int partition = pipeline.getPartition(order.account());
    TradingCalendar calendar = pipeline.getCalendar(partition);
    if (calendar == null || !pipeline.isAvailable(partition)) {
      unsentOrders.addLast(order);
      return;
    }
    String id = ID_PREFIX + order.sequence() + "-" + context.clock().getEpochMicros();
    cancel
        .setCancel(order.account(), id, order.id())
        .setOrderDay(
            order.day() == 0 ? TradingDays.UNDATED_ORDER : TradingDays.fromEpochDay(order.day()))
        .setTradingDay(calendar.getCurrentDay());
    Reason refusal =
        pipeline.submitRequest(
            cancel,
            result -> {
              unansweredCount--;
              if (!result.getOutcome().isDecision()) {
                unsentOrders.addLast(order);
              }
            });
    if (refusal == null) {
      unansweredCount++;
    } else {
      unsentOrders.addLast(order);
    }
  }
}
