package dev.orderpipe.audit;

import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.subscriber.FeedAccess;
import dev.orderpipe.subscriber.FeedEvent;
import dev.orderpipe.subscriber.FeedPosition;
import dev.orderpipe.subscriber.FeedSubscriber;
import dev.orderpipe.subscriber.FeedUnavailableException;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Writes the feeds of some partitions as rows, with one thread for each partition.
 *
 * @param start replaces the start of {@code range}, and requires that only its partition is printed
 * @param followsSplits whether the partitions that are split from the given ones are printed too
 */
public record FeedPrinter(
    FeedAccess access,
    AuditRange range,
    @Nullable FeedPosition start,
    boolean followsSplits,
    RowWriter output,
    PrintWriter report) {
  /** Shorter outages, such as a failover, are not reported. */
  private static final Duration WARNING_DELAY = Duration.ofSeconds(2);

  /** Returns at the end of the range. The first failure of any partition ends all. */
  public void printEvents(List<Integer> partitions) throws IOException, InterruptedException {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      CompletionService<Integer> results = new ExecutorCompletionService<>(threads);
      List<Future<Integer>> tasks =
          partitions.stream()
              .map(partition -> results.submit(() -> printPartition(partition)))
              .toList();
      try {
        for (int count = 0; count < tasks.size(); count++) {
          results.take().get();
        }
      } catch (ExecutionException e) {
        if (e.getCause() instanceof IOException failure) {
          throw failure;
        }
        throw new IllegalStateException("a feed's thread failed", e);
      } finally {
        tasks.forEach(task -> task.cancel(/* mayInterruptIfRunning= */ true));
      }
    }
  }

  private int printPartition(int partition) throws IOException {
    try (FeedSubscriber feed = openFeed(partition)) {
      while (feed.getPosition().sequence() < range.getLastSequence()) {
        pollUntilServed(feed);
        synchronized (output) {
          output.flush();
        }
      }
    }
    return partition;
  }

  private FeedSubscriber openFeed(int partition) throws IOException {
    if (start == null && range.fromSequence().isEmpty()) {
      return openWhenAvailable(partition);
    }
    FeedPosition position =
        start != null ? start : access.getPosition(partition, range.getFirstSequence() - 1);
    return followsSplits
        ? FeedSubscriber.openAfter(access, position)
        : FeedSubscriber.openPartitionAfter(access, position, this::reportSplit);
  }

  private void reportSplit(Split split) {
    report.printf(
        "warning: after sequence number %d, some accounts of partition %d continue in partition"
            + " %d%n",
        split.forkSequence(), split.parent(), split.child());
  }

  private FeedSubscriber openWhenAvailable(int partition) throws IOException {
    for (boolean hasWarned = false; ; hasWarned = true) {
      try {
        return followsSplits
            ? FeedSubscriber.openAtOldest(access, partition)
            : FeedSubscriber.openPartitionAtOldest(access, partition, this::reportSplit);
      } catch (FeedUnavailableException e) {
        if (!hasWarned) {
          report.println("warning: waiting, because " + e.getMessage());
        }
      }
    }
  }

  private void pollUntilServed(FeedSubscriber feed) throws IOException {
    long startNs = System.nanoTime();
    boolean hasWarned = false;
    for (feed.poll(this::printEvent);
        feed.getOutageCause().isPresent();
        feed.poll(this::printEvent)) {
      if (!hasWarned && System.nanoTime() - startNs > WARNING_DELAY.toNanos()) {
        hasWarned = true;
        report.println(
            "warning: waiting for partition "
                + feed.getPosition().partition()
                + " ("
                + feed.getOutageCause().orElseThrow()
                + ")");
      }
    }
  }

  private void printEvent(FeedEvent event) throws IOException {
    if (event.getSequence() <= range.getLastSequence()) {
      synchronized (output) {
        output.writeRow(event);
      }
    }
  }
}
