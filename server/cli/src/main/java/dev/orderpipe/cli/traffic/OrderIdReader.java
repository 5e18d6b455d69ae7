package dev.orderpipe.cli.traffic;

import dev.orderpipe.subscriber.FeedAccess;
import dev.orderpipe.subscriber.FeedSubscriber;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableSet;

/** Finds the IDs of orders in the feed, because the risk stage keeps only their hashes. */
final class OrderIdReader {
  /** Reading this many events takes about as long as a new subscriber's first poll. */
  private static final long MAX_SKIPPED_COUNT = 20_000;

  private OrderIdReader() {}

  /** Adds to {@code ids} by sequence number. It fails after {@code timeout} without progress. */
  static void readIds(
      FeedAccess access,
      int partition,
      NavigableSet<Long> sequences,
      Duration timeout,
      Map<Long, String> ids)
      throws IOException {
    Long next = sequences.ceiling(0L);
    while (next != null) {
      try (FeedSubscriber feed =
          FeedSubscriber.openPartitionAfter(
              access, access.getPosition(partition, next - 1), _ -> {})) {
        long progressNs = System.nanoTime();
        while (next != null && next - feed.getPosition().sequence() <= MAX_SKIPPED_COUNT) {
          int eventCount =
              feed.poll(
                  event -> {
                    if (sequences.contains(event.getSequence())) {
                      ids.put(event.getSequence(), event.getId());
                    }
                  });
          if (eventCount > 0) {
            progressNs = System.nanoTime();
          } else if (System.nanoTime() - progressNs > timeout.toNanos()) {
            throw new IOException(
                feed.getOutageCause().orElse("the feed lacks sequence number " + next));
          }
          next = sequences.higher(feed.getPosition().sequence());
        }
      }
    }
  }
}
