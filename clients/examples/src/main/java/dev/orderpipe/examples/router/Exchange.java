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
   * @param id becomes the fill's request ID, so no other trade of the account has it. It has at
   *     most 60 characters, and no {@code ~}.
   */
  record Execution(
      String id, int orderDay, long account, String orderId, long quantity, long price) {}

  /** Sends the {@code openQuantity} of {@code order} that has not been filled yet. */
  void sendOrder(FeedEvent order, long openQuantity);

  /** Cancels the order that {@code cancel} names. */
  void cancelOrder(FeedEvent cancel);

  /** Cancels all orders of the account of {@code massCancel}. */
  void cancelAccountOrders(FeedEvent massCancel);

  /** Cancels all orders, which have expired with the trading day. */
  void cancelAllOrders(FeedEvent endOfDay);

  /**
   * Returns the trades since the last call. A restarted router must get those of its predecessor's
   * last call again, with its first call or when it repeats their orders.
   */
  List<Execution> pollExecutions();
}
