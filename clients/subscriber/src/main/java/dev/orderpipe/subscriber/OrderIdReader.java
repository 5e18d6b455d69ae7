package dev.orderpipe.subscriber;

import dev.orderpipe.feed.PositionGoneException;
import dev.orderpipe.protocol.partition.PartitionMap;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Finds the IDs of listed orders in the feed, because the risk stage keeps only their hashes. */
public final class OrderIdReader {
  /** Reading this many events takes about as long as a new subscriber's first poll. */
  private static final long MAX_SKIPPED_COUNT = 20_000;

  private final FeedAccess access;
  private final Duration timeout;

  /** A read fails after {@code timeout} without progress. */
  public OrderIdReader(FeedAccess access, Duration timeout) {
    this.access = access;
    this.timeout = timeout;
  }

  /**
   * Returns the IDs of the orders of {@code account} by their sequence numbers, without those that
   * the feed no longer retains. It blocks.
   *
   * @param map is that of the client which has listed the orders
   */
  public Map<Long, String> readIds(PartitionMap map, long account, Collection<Long> sequences)
      throws IOException {
    Map<Integer, NavigableSet<Long>> sequencesByPartition = new HashMap<>();
    for (long sequence : sequences) {
      int partition = map.getLoggingPartition(map.getPartition(account), sequence);
      sequencesByPartition.computeIfAbsent(partition, _ -> new TreeSet<>()).add(sequence);
    }
    Map<Long, String> ids = new HashMap<>();
    for (var entry : sequencesByPartition.entrySet()) {
      NavigableSet<Long> unread = entry.getValue();
      while (!unread.isEmpty()) {
        try {
          readNearbyIds(entry.getKey(), unread, ids);
        } catch (PositionGoneException e) {
          unread.headSet(e.getNextRetainedSequence()).clear();
        }
      }
    }
    return ids;
  }

  /** Removes sequence numbers from {@code unread}, until the next one is too far ahead. */
  private void readNearbyIds(int partition, NavigableSet<Long> unread, Map<Long, String> ids)
      throws IOException {
    FeedPosition start = access.getPosition(partition, unread.first() - 1);
    FeedHandler handler =
        event -> {
          if (unread.contains(event.getSequence())) {
            ids.put(event.getSequence(), event.getId());
          }
        };
    try (FeedSubscriber feed = FeedSubscriber.openPartitionAfter(access, start, _ -> {})) {
      long progressNs = System.nanoTime();
      while (!unread.isEmpty()
          && unread.first() - feed.getPosition().sequence() <= MAX_SKIPPED_COUNT) {
        if (feed.poll(handler) > 0) {
          progressNs = System.nanoTime();
        } else if (System.nanoTime() - progressNs > timeout.toNanos()) {
          throw new IOException(
              feed.getOutageCause().orElse("the feed lacks sequence number " + unread.first()));
        }
        unread.headSet(feed.getPosition().sequence(), /* inclusive= */ true).clear();
      }
    }
  }
}
