package dev.orderpipe.subscriber;

import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.subscriber.PartitionFeed.Item;
import dev.orderpipe.subscriber.PartitionFeed.ReadResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads every request and command of one partition, and of those that are split from it, with its
 * confirmed decision: first the retained ones, then new ones as they are decided. The events of a
 * partition, and those of an account, come in sequence order. Node failures cause neither a gap nor
 * a repetition. One thread at a time may use it; its speed has no effect on the cluster. Daemon
 * threads receive for it, until {@link #close}.
 */
public final class FeedSubscriber implements AutoCloseable {
  /** What the handler has been passed of one partition, and the state of its last read. */
  private static final class Progress {
    FeedPosition position;
    long lastKnownSequence;
    @Nullable String outageCause;

    Progress(FeedPosition position) {
      this.position = position;
    }
  }

  private final SortedMap<Integer, Progress> progressByPartition = new TreeMap<>();
  private final FeedMerger merger = new FeedMerger();
  private final FeedAccess access;
  private final PartitionLocator locator;

  /** Null if this subscriber reads the children itself. */
  private final @Nullable Consumer<Split> splitListener;

  /** While one poll passes the items of a partition: the positions of the others, once needed. */
  private @Nullable List<FeedPosition> otherPositions;

  private int eventCount;

  private FeedSubscriber(FeedAccess access, @Nullable Consumer<Split> splitListener) {
    this.access = access;
    this.splitListener = splitListener;
    locator = new PartitionLocator(access);
  }

  /** Continues after {@code position}, which must belong to this cluster. Does not block. */
  public static FeedSubscriber openAfter(FeedAccess access, FeedPosition position)
      throws IOException {
    return new FeedSubscriber(access, null).start(position, /* skipsToOldest= */ false);
  }

  /**
   * Starts at the oldest retained event that no gap follows.
   *
   * @throws FeedUnavailableException unless two sequencers answer within 10 seconds
   */
  public static FeedSubscriber openAtOldest(FeedAccess access, int partition) throws IOException {
    return new FeedSubscriber(access, null)
        .start(access.getPosition(partition, 0), /* skipsToOldest= */ true);
  }

  /**
   * Like {@link #openAfter}, but reads no child. {@code splitListener} gets each split after the
   * events that precede it, and may then start a subscriber for the child.
   */
  public static FeedSubscriber openPartitionAfter(
      FeedAccess access, FeedPosition position, Consumer<Split> splitListener) throws IOException {
    return new FeedSubscriber(access, splitListener).start(position, /* skipsToOldest= */ false);
  }

  /** Like {@link #openAtOldest} and {@link #openPartitionAfter}. */
  public static FeedSubscriber openPartitionAtOldest(
      FeedAccess access, int partition, Consumer<Split> splitListener) throws IOException {
    return new FeedSubscriber(access, splitListener)
        .start(access.getPosition(partition, 0), /* skipsToOldest= */ true);
  }

  /**
   * Passes the next events to {@code handler}, and returns their count. Without new events it
   * returns after about 100 ms, or after up to 9 s during an outage. An outage is no error: see
   * {@link #getOutageCause}.
   *
   * @throws dev.orderpipe.feed.PositionGoneException if the cluster no longer retains the next
   *     event
   * @throws dev.orderpipe.feed.PositionLostException if the cluster has lost the history that leads
   *     to this position
   */
  public int poll(FeedHandler handler) throws IOException {
    eventCount = 0;
    otherPositions = null;
    ReadResult result = merger.pollItems(item -> passItem(item, handler));
    if (result == null) {
      return eventCount;
    }
    Progress progress = getProgress(result.position());
    progress.position = result.position();
    progress.lastKnownSequence = result.lastKnownSequence();
    progress.outageCause = result.outageCause();
    return switch (result.failure()) {
      case null -> eventCount;
      case IOException failure -> throw failure;
      default -> throw (RuntimeException) result.failure();
    };
  }

  /** Returns where to resume. It also advances over records that are no events, such as queries. */
  public FeedPosition getPosition() {
    FeedPosition first = progressByPartition.firstEntry().getValue().position;
    return first.withOthers(listOtherPositions(first.partition()));
  }

  /** Returns how many sequence numbers were known to be waiting at the end of the last poll. */
  public long getBacklog() {
    return progressByPartition.values().stream()
        .mapToLong(
            progress -> Math.max(0, progress.lastKnownSequence - progress.position.sequence()))
        .sum();
  }

  /** Returns why no sequencer served the last read of some partition, if none did. */
  public Optional<String> getOutageCause() {
    return progressByPartition.values().stream()
        .filter(progress -> progress.outageCause != null)
        .map(
            progress ->
                (progressByPartition.size() == 1
                        ? ""
                        : "partition " + progress.position.partition() + ": ")
                    + progress.outageCause)
        .findFirst();
  }

  @Override
  public void close() {
    try {
      merger.close();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot close the feed's connection", e);
    }
  }

  private FeedSubscriber start(FeedPosition position, boolean skipsToOldest) throws IOException {
    access.checkPosition(position);
    try {
      for (FeedPosition point : position.listPoints()) {
        addPartition(point, skipsToOldest);
      }
      return this;
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  private void addPartition(FeedPosition start, boolean skipsToOldest) throws IOException {
    PartitionFeed feed = new PartitionFeed(locator, start);
    merger.addFeed(feed);
    List<Split> skippedSplits = skipsToOldest ? feed.skipToOldest() : List.of();
    progressByPartition.put(start.partition(), new Progress(feed.getPosition()));
    for (Split split : skippedSplits) {
      passSplit(split, skipsToOldest);
    }
  }

  /** The child's position has no digest, because it may not have copied that entry yet. */
  private void passSplit(Split split, boolean skipsToOldest) throws IOException {
    if (splitListener != null) {
      splitListener.accept(split);
    } else if (!progressByPartition.containsKey(split.child())) {
      addPartition(access.getPosition(split.child(), split.forkSequence()), skipsToOldest);
    }
  }

  private void passItem(Item item, FeedHandler handler) throws IOException {
    FeedEvent event = item.event();
    if (event == null) {
      passSplit(Objects.requireNonNull(item.split()), /* skipsToOldest= */ false);
      otherPositions = null;
    } else {
      if (otherPositions == null) {
        otherPositions = listOtherPositions(item.position().partition());
      }
      event.position =
          otherPositions.isEmpty() ? item.position() : item.position().withOthers(otherPositions);
      handler.onEvent(event);
      eventCount++;
    }
    getProgress(item.position()).position = item.position();
  }

  private Progress getProgress(FeedPosition position) {
    return Objects.requireNonNull(progressByPartition.get(position.partition()));
  }

  private List<FeedPosition> listOtherPositions(int partition) {
    return progressByPartition.size() == 1
        ? List.of()
        : List.copyOf(
            progressByPartition.values().stream()
                .map(progress -> progress.position)
                .filter(position -> position.partition() != partition)
                .toList());
  }
}
