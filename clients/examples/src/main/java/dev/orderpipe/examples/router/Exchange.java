package dev.orderpipe.examples.router;

import dev.orderpipe.client.OrderState;
import dev.orderpipe.subscriber.FeedEvent;
import java.io.IOException;
import java.util.List;

/**
 * The venue to which a {@link Router} sends the orders of one partition. A restarted router repeats
 * the calls since its last saved position, so the venue must ignore an event that it has seen.
 */
public interface Exchange {
  /** Sends {@code order}, as far as {@code state} says that it is still open. */
  void sendOrder(FeedEvent order, OrderState state);

  /** The event may name its order by the ID of a replace, as may that of {@link #replaceOrder}. */
  void cancelOrder(FeedEvent cancel);

  void replaceOrder(FeedEvent replace);

  /** Cancels the orders that a mass cancel, a kill switch or an end of day covers. */
  void cancelOrders(FeedEvent event);

  /** Receives an event with a reference price. A real exchange has prices of its own. */
  default void updatePrice(FeedEvent event) {}

  /** Returns the unacknowledged reports, oldest first. They must survive the router's restart. */
  List<VenueReport> fetchReports() throws IOException;

  /** Called once the cluster has decided the reports of the last {@link #fetchReports}. */
  void acknowledgeReports();
}
