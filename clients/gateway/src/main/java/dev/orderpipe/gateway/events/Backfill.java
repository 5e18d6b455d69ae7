package dev.orderpipe.gateway.events;

import dev.orderpipe.feed.PositionGoneException;
import dev.orderpipe.feed.PositionLostException;
import dev.orderpipe.feed.exchange.FilteredFeed;
import dev.orderpipe.feed.filter.MatchCursor;
import dev.orderpipe.feed.filter.OrderFilter;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.Split;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the orders that precede new subscriptions. It projects the retained history into a book of
 * its own, and merges that once it has reached the live positions. Orders do not affect each other,
 * so the subscriptions' new orders are reported meanwhile.
 */
public final class Backfill {
  /** Opens an empty ring, which is at most a quarter of the live one. */
  @FunctionalInterface
  public interface RingFactory {
    EventRing openRing() throws IOException;
  }

  /** Bounds the time for which the last fetches block the live feeds. */
  private static final int MAX_LOCKED_FETCHES = 8;

  /** Bounds a step, so that its thread also does its other work. */
  private static final int MAX_FETCHES_PER_STEP = 4096;

  private final OrderEvents events;
  private final FeedFollower.FeedFactory feeds;
  private final RingFactory rings;
  private @Nullable Pass pass;

  /** All subscriptions were complete at this version. It saves listing 10,000 of them per step. */
  private long completeFilterVersion = -1;

  Backfill(OrderEvents events, FeedFollower.FeedFactory feeds, RingFactory rings) {
    this.events = events;
    this.feeds = feeds;
    this.rings = rings;
  }

  /** Continues the current pass, or starts one for all incomplete subscriptions. */
  void runStep() throws IOException {
    if (pass == null) {
      pass = tryStartPass();
    }
    if (pass != null && (pass.isObsolete() || pass.tryFinish())) {
      pass.feedsByPartition.forEach(FilteredFeed::close);
      pass = null;
    }
  }

  private @Nullable Pass tryStartPass() throws IOException {
    long resetCount = events.getResetCount();
    List<Subscription> subscriptions;
    events.lock.lock();
    try {
      if (completeFilterVersion == events.getFilterVersion()) {
        return null;
      }
      subscriptions = events.listSubscriptions();
      if (subscriptions.stream().allMatch(subscription -> subscription.isComplete)) {
        completeFilterVersion = events.getFilterVersion();
        return null;
      }
    } finally {
      events.lock.unlock();
    }
    boolean mayStart =
        subscriptions.stream()
            .flatMapToLong(subscription -> LongStream.of(subscription.startSequences))
            .noneMatch(sequence -> sequence == Long.MAX_VALUE);
    return mayStart ? new Pass(subscriptions, resetCount) : null;
  }

  private final class Pass {
    final List<FilteredFeed> feedsByPartition = new ArrayList<>();

    private final SubscriptionTable allSubscriptions = new SubscriptionTable();
    private final List<Subscription> newSubscriptions;
    private final long resetCount;
    private final OrderBook history;
    private final OrderProjection projection;
    private OrderFilter filter;
    private boolean isHistoryLost;

    Pass(List<Subscription> subscriptions, long resetCount) throws IOException {
      this.resetCount = resetCount;
      subscriptions.forEach(allSubscriptions::putSubscription);
      newSubscriptions = subscriptions.stream().filter(each -> !each.isComplete).toList();
      history = new OrderBook(rings.openRing());
      filter = OrderEvents.createFilter(newSubscriptions, history);
      projection =
          new OrderProjection(
              history, this::followsOrder, events.partitions, account -> filter.addKey(account));
    }

    boolean isObsolete() {
      return isHistoryLost
          || resetCount != events.getResetCount()
          || newSubscriptions.stream()
              .anyMatch(each -> !each.equals(events.book.subscriptions.findByName(each.getName())));
    }

    boolean tryFinish() throws IOException {
      if (!tryReachLivePositions(MAX_FETCHES_PER_STEP)) {
        return false;
      }
      events.lock.lock();
      try {
        int maxFetchCount = MAX_LOCKED_FETCHES * feedsByPartition.size();
        if (isObsolete() || (!isEmpty() && !tryReachLivePositions(maxFetchCount))) {
          return false;
        }
        events.mergeHistory(history, newSubscriptions);
        return true;
      } finally {
        events.lock.unlock();
      }
    }

    private boolean isEmpty() {
      return history.ring.getTail() == history.ring.getHead();
    }

    /** The live book has an order if a subscription is complete, or has preceded it. */
    private boolean followsOrder(long clientHash, long account, int partition, long sequence) {
      return allSubscriptions.hasSubscriber(clientHash, account, _ -> true)
          && !allSubscriptions.hasSubscriber(
              clientHash,
              account,
              each -> each.isComplete || each.isAfterStart(partition, sequence));
    }

    /** A parent has a lower number than its child, so it reaches their fork first. */
    private boolean tryReachLivePositions(int maxFetchCount) throws IOException {
      int fetchCount = 0;
      PartitionMap map = events.partitions.get();
      long[] targets =
          IntStream.range(0, map.getPartitionCount())
              .mapToLong(events::getAppliedSequence)
              .toArray();
      for (int partition = 0; partition < targets.length; partition++) {
        if (partition == feedsByPartition.size()) {
          feedsByPartition.add(feeds.openFeed(partition, this::encodeFilter));
        }
        Split origin = map.findOrigin(partition).orElse(null);
        if (origin != null && targets[origin.parent()] < origin.forkSequence()) {
          continue;
        }
        while (targets[partition] > 0
            && history.ring.getNextSequence(partition) <= targets[partition]) {
          if (fetchCount++ == maxFetchCount || !tryFetchMatches(partition, map)) {
            return false;
          }
        }
      }
      return true;
    }

    private boolean tryFetchMatches(int partition, PartitionMap map) throws IOException {
      FilteredFeed feed = feedsByPartition.get(partition);
      long sequence = history.ring.getNextSequence(partition);
      if (sequence == EventRing.NO_POSITION) {
        sequence = feed.findOldestSequence(Math.max(1, map.getFirstSequence(partition)));
      }
      try {
        MatchCursor matches =
            sequence == 0
                ? null
                : feed.fetchMatches(
                    sequence, history.ring.getPreviousDigest(partition), /* maxWaitMs= */ 0);
        if (matches == null) {
          return false;
        }
        projection.applyMatches(partition, matches);
        return matches.getNextSequence() > sequence;
      } catch (PositionGoneException | PositionLostException e) {
        isHistoryLost = true;
        throw e;
      }
    }

    private byte[] encodeFilter() {
      if (filter.isUndersized()) {
        filter = OrderEvents.createFilter(newSubscriptions, history);
      }
      return filter.encodeFilter();
    }
  }
}
