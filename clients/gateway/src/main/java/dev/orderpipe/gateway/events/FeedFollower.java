package dev.orderpipe.gateway.events;

import dev.orderpipe.feed.PositionGoneException;
import dev.orderpipe.feed.PositionLostException;
import dev.orderpipe.feed.exchange.FilteredFeed;
import dev.orderpipe.feed.filter.MatchCursor;
import dev.orderpipe.gateway.monitoring.EventLog;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.system.scheduling.Threads;
import dev.orderpipe.protocol.partition.Split;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads that fill {@link OrderEvents}: one per partition follows the filtered feed, and one
 * runs the {@link Backfill} of new subscriptions.
 */
public final class FeedFollower implements AutoCloseable {
  /** Opens the feed of one partition. {@code filter} gives the filter of each request. */
  @FunctionalInterface
  public interface FeedFactory {
    FilteredFeed openFeed(int partition, Supplier<byte[]> filter);
  }

  private static final Logger LOG = LoggerFactory.getLogger(FeedFollower.class);
  private static final int MAX_WAIT_MS = 100;
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);
  private static final long EXPIRY_INTERVAL_NS = TimeUnit.MINUTES.toNanos(10);

  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final OrderEvents events;
  private final FeedFactory feeds;
  private final Backfill backfill;
  private final Clock clock;
  private final EventLog log;
  private volatile boolean isClosed;

  /** {@code scratchRings} opens the ring of a backfill, and discards the previous one. */
  public FeedFollower(
      OrderEvents events, FeedFactory feeds, Backfill.RingFactory scratchRings, Clock clock) {
    this.events = events;
    this.feeds = feeds;
    this.clock = clock;
    backfill = new Backfill(events, feeds, scratchRings);
    log = new EventLog(clock, "failures to follow orders");
    // Answers must wait for the events that a restart has missed.
    IntStream.range(0, EventRing.MAX_PARTITION_COUNT).forEach(events::recordAnswer);
    startThread("order-history", this::runMaintenance);
  }

  /** Rethrows the error that has ended a thread, if any. */
  public void checkThreads() {
    if (failure.isDone()) {
      failure.join();
    }
  }

  /** No thread changes the ring afterwards. */
  @Override
  public void close() {
    events.lock.lock();
    try {
      isClosed = true;
      threads.forEach(Thread::interrupt);
    } finally {
      events.lock.unlock();
    }
    threads.forEach(Threads::join);
  }

  private void startThread(String name, Runnable task) {
    threads.add(
        Thread.ofPlatform()
            .daemon()
            .name(name)
            .uncaughtExceptionHandler((_, error) -> failure.completeExceptionally(error))
            .start(task));
  }

  private void runMaintenance() {
    long nextExpiryNs = clock.getMonotonicNs() + EXPIRY_INTERVAL_NS;
    for (int partitionCount = 0; !isClosed; pauseThread()) {
      for (; partitionCount < events.partitions.get().getPartitionCount(); partitionCount++) {
        startThread("order-feed-" + partitionCount, new PartitionFollower(partitionCount));
      }
      try {
        backfill.runStep();
        if (clock.getMonotonicNs() >= nextExpiryNs) {
          nextExpiryNs += EXPIRY_INTERVAL_NS;
          expireSubscriptions();
        }
      } catch (IOException e) {
        logFailure("the history of new clients", e);
      }
    }
  }

  private void expireSubscriptions() throws IOException {
    events.lock.lock();
    try {
      events.expireSubscriptions();
    } finally {
      events.lock.unlock();
    }
  }

  private void logFailure(String source, IOException error) {
    if (!isClosed) {
      log.logEvent(source, "cannot follow orders: " + error.getMessage());
    }
  }

  private static void pauseThread() {
    LockSupport.parkNanos(RETRY_DELAY.toNanos());
  }

  private final class PartitionFollower implements Runnable {
    private final int partition;
    private final FilteredFeed feed;
    private long filterVersion;
    private boolean wasAvailable = true;

    PartitionFollower(int partition) {
      this.partition = partition;
      feed = feeds.openFeed(partition, this::encodeFilter);
    }

    @Override
    public void run() {
      try (feed) {
        while (!isClosed) {
          try {
            if (!tryApplyAnswer()) {
              pauseThread();
            }
            logAvailability();
          } catch (IOException e) {
            logFailure("partition " + partition, e);
            pauseThread();
          }
        }
      }
    }

    private boolean tryApplyAnswer() throws IOException {
      long resetCount = events.getResetCount();
      long sequence = findNextSequence();
      if (sequence == EventRing.NO_POSITION) {
        return false;
      }
      MatchCursor matches;
      try {
        matches =
            sequence == EventRing.END_POSITION
                ? feed.fetchEndPosition()
                : feed.fetchMatches(
                    sequence, events.book.ring.getPreviousDigest(partition), MAX_WAIT_MS);
      } catch (PositionGoneException | PositionLostException e) {
        resetBook(resetCount, e);
        return false;
      }
      if (matches == null) {
        return false;
      }
      events.lock.lock();
      try {
        if (!isClosed
            && resetCount == events.getResetCount()
            && filterVersion == events.getFilterVersion()) {
          events.applyMatches(partition, matches);
        } else {
          feed.endStream();
        }
      } finally {
        events.lock.unlock();
      }
      return true;
    }

    /** A child starts once its parent has reached the fork, which keeps each account's order. */
    private long findNextSequence() {
      long sequence = events.book.ring.getNextSequence(partition);
      if (sequence != EventRing.NO_POSITION) {
        return sequence;
      }
      Split origin = events.partitions.get().findOrigin(partition).orElseThrow();
      return events.getAppliedSequence(origin.parent()) >= origin.forkSequence()
          ? origin.forkSequence() + 1
          : EventRing.NO_POSITION;
    }

    private void resetBook(long resetCount, IOException cause) throws IOException {
      events.lock.lock();
      try {
        if (resetCount == events.getResetCount()) {
          LOG.warn("Order events of partition {} are missing: {}", partition, cause.getMessage());
          events.resetBook();
        }
      } finally {
        events.lock.unlock();
      }
    }

    private byte[] encodeFilter() {
      events.lock.lock();
      try {
        filterVersion = events.getFilterVersion();
        return events.encodeFilter();
      } finally {
        events.lock.unlock();
      }
    }

    private void logAvailability() {
      String cause = feed.getOutageCause();
      if (wasAvailable != (cause == null) && !isClosed) {
        wasAvailable = cause == null;
        log.logEvent(
            "partition " + partition,
            wasAvailable ? "order events continue" : "order events are delayed: " + cause);
      }
    }
  }
}
