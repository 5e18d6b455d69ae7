package dev.orderpipe.examples.router;

import dev.orderpipe.examples.router.Exchange.Execution;
import dev.orderpipe.subscriber.EventType;
import dev.orderpipe.subscriber.FeedAccess;
import dev.orderpipe.subscriber.FeedEvent;
import dev.orderpipe.subscriber.FeedPosition;
import dev.orderpipe.subscriber.FeedSubscriber;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds in the feed the fills that a router reported on days whose decisions are no longer kept.
 */
final class FillHistory {
  private final Set<Execution> executions = new HashSet<>();
  private final FeedAccess access;

  /** The day that was open at the end of the last search. */
  private int openDay;

  FillHistory(FeedAccess access) {
    this.access = access;
  }

  boolean coversDay(int tradingDay) {
    return tradingDay < openDay;
  }

  /**
   * Reads the fills after {@code start} through {@code endSequence}, which is in {@code endDay}.
   */
  void searchFeed(FeedPosition start, long endSequence, int endDay) throws IOException {
    executions.clear();
    openDay = 0;
    try (FeedSubscriber feed = FeedSubscriber.openAfter(access, start)) {
      while (feed.getPosition().sequence() < endSequence) {
        feed.poll(this::addEvent);
      }
    }
    openDay = endDay;
  }

  boolean containsExecution(Execution execution) {
    return executions.contains(execution);
  }

  /** A router's fills name no client. */
  private void addEvent(FeedEvent event) {
    if (event.getType() == EventType.FILL && event.isEffective() && event.getClient().isEmpty()) {
      executions.add(
          new Execution(
              event.getId().replaceFirst("~\\d+$", ""),
              event.getOrderDay(),
              event.getAccount(),
              event.getOrderId(),
              event.getQuantity(),
              event.getPrice()));
    }
  }
}
