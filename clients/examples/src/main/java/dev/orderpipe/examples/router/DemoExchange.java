package dev.orderpipe.examples.router;

import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.subscriber.FeedEvent;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Predicate;

/**
 * An exchange in memory that prints what it does. It fills buy orders at once; sell orders rest.
 */
public final class DemoExchange implements Exchange {
  private final List<FeedEvent> restingOrders = new ArrayList<>();
  private final List<Execution> executions = new ArrayList<>();
  private final IntSupplier currentDay;
  private final PrintStream output;

  public DemoExchange(IntSupplier currentDay, PrintStream output) {
    this.currentDay = currentDay;
    this.output = output;
  }

  @Override
  public void sendOrder(FeedEvent order, long openQuantity) {
    if (order.getSide() == Side.BUY) {
      executions.add(
          new Execution(
              "EXEC-" + order.getSequence(),
              currentDay.getAsInt(),
              order.getAccount(),
              order.getId(),
              order.getTradingDay(),
              openQuantity,
              order.getPrice()));
      printAction("filled", order);
    } else {
      restingOrders.add(order);
      printAction("resting", order);
    }
  }

  @Override
  public void cancelOrder(FeedEvent cancel) {
    removeOrders(
        "cancelled",
        order ->
            order.getAccount() == cancel.getAccount() && order.getId().equals(cancel.getOrderId()));
  }

  @Override
  public void cancelAccountOrders(FeedEvent massCancel) {
    removeOrders("cancelled", order -> order.getAccount() == massCancel.getAccount());
  }

  @Override
  public void cancelExpiredOrders(FeedEvent endOfDay) {
    removeOrders("expired", endOfDay::expiresOrder);
  }

  @Override
  public List<Execution> pollExecutions() {
    List<Execution> polled = List.copyOf(executions);
    executions.clear();
    return polled;
  }

  private void removeOrders(String action, Predicate<FeedEvent> filter) {
    restingOrders.stream().filter(filter).forEach(order -> printAction(action, order));
    restingOrders.removeIf(filter);
  }

  private void printAction(String action, FeedEvent order) {
    output.println(action + " account=" + order.getAccount() + " id=" + order.getId());
  }
}
