package dev.orderpipe.examples.router;

import dev.orderpipe.client.OrderState;
import dev.orderpipe.examples.router.DemoBook.Order;
import dev.orderpipe.examples.router.VenueReport.Kind;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import dev.orderpipe.subscriber.FeedEvent;
import java.io.IOException;
import java.io.PrintStream;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic exchange that prints what it does, and keeps its state in a file.
 *
 * <p>An order trades up to {@link #LOT} shares at the reference price, if its limit permits that:
 * when it arrives or is replaced, at each price update, and just before its cancel. Without a
 * reference price, a buy trades at its limit, and a sell rests.
 */
public final class DemoExchange implements Exchange {
  private static final BigDecimal LOT = BigDecimal.valueOf(100);

  /** A larger order or replace is rejected. */
  private static final BigDecimal MAX_QUANTITY = BigDecimal.valueOf(10_000);

  private final Path file;
  private final DemoBook book;
  private final IntSupplier currentDay;
  private final PrintStream output;

  // The current event.
  private int eventPartition;
  private long eventSequence;

  /** The number of reports for that event. */
  private int reportCount;

  private boolean hasUnsavedChanges;

  public DemoExchange(Path file, IntSupplier currentDay, PrintStream output) throws IOException {
    this.file = file;
    this.currentDay = currentDay;
    this.output = output;
    book = DemoBook.load(file);
  }

  @Override
  public void sendOrder(FeedEvent event, OrderState state) {
    if (!beginEvent(event)) {
      return;
    }
    Order order = new Order(event, state);
    if (order.openQuantity.compareTo(MAX_QUANTITY) > 0) {
      addReport("rejected", Kind.ORDER_REJECT, order);
      return;
    }
    book.addName(order, order.id);
    if (tradeLot(order) && order.timeInForce == TimeInForce.IOC) {
      closeOrder("cancelled", order);
    } else if (order.filledQuantity.signum() == 0) {
      printAction("resting", order);
    }
  }

  /** An order that is not in the book has a report that ends it, so it needs no further one. */
  @Override
  public void cancelOrder(FeedEvent cancel) {
    Order order = book.findOrder(cancel.getAccount(), cancel.getOrderId());
    if (order == null || !beginEvent(cancel)) {
      return;
    }
    if (tradeLot(order)) {
      closeOrder("cancelled", order);
    } else {
      addReport("cancel-rejected", Kind.CANCEL_REJECT, order);
    }
  }

  @Override
  public void replaceOrder(FeedEvent replace) {
    Order order = book.findOrder(replace.getAccount(), replace.getOrderId());
    if (order == null || !beginEvent(replace)) {
      return;
    }
    book.addName(order, replace.getId());
    boolean isAccepted = replace.getDecimalQuantity().compareTo(MAX_QUANTITY) <= 0;
    printAction(isAccepted ? "replaced" : "replace-rejected", order);
    addReport(
        isAccepted ? Kind.REPLACE : Kind.REPLACE_REJECT,
        order,
        replace.getId(),
        replace.getDayForVenueEvents(),
        BigDecimal.ZERO,
        BigDecimal.ZERO);
    if (isAccepted) {
      order.limit = replace.getDecimalPrice();
      order.openQuantity = replace.getDecimalQuantity().subtract(order.filledQuantity);
      tradeLot(order);
    }
  }

  @Override
  public void cancelOrders(FeedEvent event) {
    if (beginEvent(event)) {
      book.listOrders(order -> event.cancelsOrders(order.account, order.client))
          .forEach(order -> closeOrder("cancelled", order));
      book.listOrders(
              order ->
                  order.timeInForce != TimeInForce.GTC
                      && event.coversAccount(order.account)
                      && event.expiresDayOrders(order.tradingDay))
          .forEach(order -> closeOrder("expired", order));
    }
  }

  @Override
  public void updatePrice(FeedEvent event) {
    if (beginEvent(event)) {
      book.pricesBySymbol.put(event.getSymbol(), event.getDecimalPrice());
      book.listOrders(order -> order.symbol.equals(event.getSymbol())).forEach(this::tradeLot);
    }
  }

  /** Saves first, so that no report can be sent and then forgotten. */
  @Override
  public List<VenueReport> fetchReports() throws IOException {
    if (hasUnsavedChanges) {
      book.save(file);
      hasUnsavedChanges = false;
    }
    return List.copyOf(book.unacknowledgedReports);
  }

  @Override
  public void acknowledgeReports() {
    hasUnsavedChanges |= !book.unacknowledgedReports.isEmpty();
    book.unacknowledgedReports.clear();
  }

  /** Returns false if {@code event} was handled before. */
  private boolean beginEvent(FeedEvent event) {
    if (event.getSequence() <= book.lastSequences.getOrDefault(event.getPartition(), 0L)) {
      return false;
    }
    book.lastSequences.put(event.getPartition(), event.getSequence());
    eventSequence = event.getSequence();
    eventPartition = event.getPartition();
    reportCount = 0;
    hasUnsavedChanges = true;
    return true;
  }

  /** Trades if the order's limit permits it, and returns whether the order is still open. */
  private boolean tradeLot(Order order) {
    BigDecimal price = findTradePrice(order);
    if (price != null && order.openQuantity.signum() > 0) {
      BigDecimal quantity = order.openQuantity.min(LOT);
      order.openQuantity = order.openQuantity.subtract(quantity);
      order.filledQuantity = order.filledQuantity.add(quantity);
      printAction(order.openQuantity.signum() == 0 ? "filled" : "partially-filled", order);
      addReport(Kind.FILL, order, order.id, order.dayForVenueEvents, quantity, price);
    }
    if (order.openQuantity.signum() <= 0) {
      book.removeOrder(order);
    }
    return order.openQuantity.signum() > 0;
  }

  private @Nullable BigDecimal findTradePrice(Order order) {
    BigDecimal price = book.pricesBySymbol.get(order.symbol);
    if (order.limit.signum() == 0) {
      return price;
    }
    if (price == null) {
      return order.side == Side.BUY ? order.limit : null;
    }
    int comparison = order.limit.compareTo(price);
    return (order.side == Side.BUY ? comparison >= 0 : comparison <= 0) ? price : null;
  }

  private void closeOrder(String action, Order order) {
    book.removeOrder(order);
    addReport(action, Kind.CANCEL, order);
  }

  private void addReport(String action, Kind kind, Order order) {
    printAction(action, order);
    addReport(kind, order, order.id, order.dayForVenueEvents, BigDecimal.ZERO, BigDecimal.ZERO);
  }

  private void addReport(
      Kind kind,
      Order order,
      String subjectId,
      int subjectDay,
      BigDecimal quantity,
      BigDecimal price) {
    String id =
        "EXEC-"
            + (eventPartition == 0 ? "" : "P" + eventPartition + "-")
            + eventSequence
            + (++reportCount == 1 ? "" : "-" + reportCount);
    book.unacknowledgedReports.add(
        new VenueReport(
            kind,
            id,
            currentDay.getAsInt(),
            order.account,
            order.sequence,
            subjectId,
            subjectDay,
            order.symbol,
            order.side,
            quantity,
            price));
  }

  private void printAction(String action, Order order) {
    output.println(action + " account=" + AccountIds.format(order.account) + " id=" + order.id);
  }
}
