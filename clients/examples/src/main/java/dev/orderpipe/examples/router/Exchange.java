package dev.orderpipe.examples.router;

import dev.orderpipe.subscriber.FeedEvent;
import java.util.List;

/**
 * The venue to which a {@link Router} sends the orders of one partition. A restarted router repeats
 * the calls since its last saved position, so a real one must ignore a call whose event it has
 * already seen.
 */
public interface Exchange {
  /**
   * A trade of the order ({@code orderDay}, {@code account}, {@code orderId}).
   *
   * @param id the exchange's ID of the trade, which is unique within the account and {@code
   *     tradingDay}. A repeated execution has the same values.
   */
  record Execution(
      String id,
      int tradingDay,
      long account,
      String orderId,
      int orderDay,
      long quantity,
      long price) {}

  /** Sends the {@code openQuantity} of {@code order} that has not been filled yet. */
  void sendOrder(FeedEvent order, long openQuantity);

  /** Cancels the order that {@code cancel} names. */
  void cancelOrder(FeedEvent cancel);

  /** Cancels all orders of the account of {@code massCancel}. */
  void cancelAccountOrders(FeedEvent massCancel);

  /** Cancels the orders for which {@link FeedEvent#expiresOrder} is true. */
  void cancelExpiredOrders(FeedEvent endOfDay);

  /**
   * Returns the trades since the last call. A restarted router must get those of its predecessor's
   * last call again, with its first call or when it repeats their orders.
   */
  List<Execution> pollExecutions();
}
