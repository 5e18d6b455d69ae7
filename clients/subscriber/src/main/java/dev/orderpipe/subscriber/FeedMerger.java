package dev.orderpipe.subscriber;

import dev.orderpipe.subscriber.PartitionFeed.Batch;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns the batches of several partitions as they arrive. The caller's thread reads a single
 * partition itself. With more, each has a daemon thread.
 */
final class FeedMerger implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(FeedMerger.class);
  private static final int MAX_QUEUED_BATCHES = 8;

  private final BlockingQueue<Batch> batches =
      new ArrayBlockingQueue<>(MAX_QUEUED_BATCHES, /* fair= */ true);
  private final List<Thread> threads = new ArrayList<>();

  /** The feeds that no thread has taken over. */
  private final List<PartitionFeed> idleFeeds = new ArrayList<>();

  private volatile boolean isClosed;

  /** Takes over {@code feed}, but does not use it before the next {@link #pollBatch}. */
  void addFeed(PartitionFeed feed) {
    idleFeeds.add(feed);
  }

  /** Returns null if no partition has had a batch within the usual wait. */
  @Nullable Batch pollBatch() throws InterruptedIOException {
    if (threads.isEmpty() && idleFeeds.size() == 1) {
      return idleFeeds.getFirst().readBatch();
    }
    while (!idleFeeds.isEmpty()) {
      PartitionFeed feed = idleFeeds.removeFirst();
      threads.add(
          Thread.ofPlatform()
              .name("orderpipe-feed-" + feed.getPosition().partition())
              .daemon()
              .start(() -> readBatches(feed)));
    }
    try {
      return batches.poll(PartitionFeed.MAX_WAIT_MS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the feed");
    }
  }

  /** Does not wait for the threads, each of which closes its feed. */
  @Override
  public void close() throws IOException {
    isClosed = true;
    threads.forEach(Thread::interrupt);
    while (!idleFeeds.isEmpty()) {
      idleFeeds.removeFirst().close();
    }
  }

  private void readBatches(PartitionFeed feed) {
    try (feed) {
      while (!isClosed) {
        batches.put(feed.readBatch());
      }
    } catch (IOException | InterruptedException e) {
      LOG.debug("The feed of partition {} has ended", feed.getPosition().partition(), e);
    }
  }
}
