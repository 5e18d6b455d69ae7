package dev.orderpipe.subscriber;

import dev.orderpipe.subscriber.PartitionFeed.Item;
import dev.orderpipe.subscriber.PartitionFeed.ItemHandler;
import dev.orderpipe.subscriber.PartitionFeed.ReadResult;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes on the items of several partitions as they arrive. The caller's thread reads a single
 * partition itself. With more, each has a daemon thread.
 */
final class FeedMerger implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(FeedMerger.class);
  private static final int MAX_QUEUED_BATCHES = 8;
  private static final int MAX_BATCH_SIZE = 512;

  /** Consecutive items of one partition. {@code result} is null unless they end a read. */
  private record Batch(Queue<Item> items, @Nullable ReadResult result) {}

  private final BlockingQueue<Batch> batches =
      new ArrayBlockingQueue<>(MAX_QUEUED_BATCHES, /* fair= */ true);
  private final List<Thread> threads = new ArrayList<>();

  /** The feeds that no thread has taken over. */
  private final List<PartitionFeed> idleFeeds = new ArrayList<>();

  private volatile boolean isClosed;

  /** Its first item is one for which a handler has thrown. */
  private @Nullable Batch unfinishedBatch;

  /** Takes over {@code feed}, but does not use it before the next {@link #pollItems}. */
  void addFeed(PartitionFeed feed) {
    idleFeeds.add(feed);
  }

  /** Passes the next items of one partition, and returns its result if they end a read. */
  @Nullable ReadResult pollItems(ItemHandler handler) throws IOException {
    if (threads.isEmpty() && idleFeeds.size() == 1) {
      return idleFeeds.getFirst().readItems(handler);
    }
    while (!idleFeeds.isEmpty()) {
      PartitionFeed feed = idleFeeds.removeFirst();
      threads.add(
          Thread.ofPlatform()
              .name("orderpipe-feed-" + feed.getPosition().partition())
              .daemon()
              .start(() -> readBatches(feed)));
    }
    Batch batch = unfinishedBatch == null ? pollBatch() : unfinishedBatch;
    if (batch == null) {
      return null;
    }
    unfinishedBatch = batch;
    for (; !batch.items.isEmpty(); batch.items.remove()) {
      handler.onItem(batch.items.element());
    }
    unfinishedBatch = null;
    return batch.result;
  }

  private @Nullable Batch pollBatch() throws InterruptedIOException {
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
    Queue<Item> items = new ArrayDeque<>();
    ItemHandler collector =
        item -> {
          if (items.size() == MAX_BATCH_SIZE) {
            putBatch(items, null);
          }
          items.add(item);
        };
    try (feed) {
      while (!isClosed) {
        putBatch(items, feed.readItems(collector));
      }
    } catch (IOException e) {
      LOG.debug("The feed of partition {} has ended", feed.getPosition().partition(), e);
    }
  }

  /** Empties {@code items}. */
  private void putBatch(Queue<Item> items, @Nullable ReadResult result)
      throws InterruptedIOException {
    Batch batch = new Batch(new ArrayDeque<>(items), result);
    items.clear();
    try {
      // A read may have consumed the interrupt of close().
      for (boolean isQueued = false; !isQueued && !isClosed; ) {
        isQueued = batches.offer(batch, PartitionFeed.MAX_WAIT_MS, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException _) {
      throw new InterruptedIOException("the subscriber is closed");
    }
  }
}
