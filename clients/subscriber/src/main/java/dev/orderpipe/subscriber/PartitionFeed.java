package dev.orderpipe.subscriber;

import dev.orderpipe.feed.exchange.FeedClient;
import dev.orderpipe.feed.exchange.FeedReader;
import dev.orderpipe.feed.exchange.SplitList;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.slot.SplitMessage.SplitUpdate;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the events and splits of one partition. One thread at a time may use it. */
final class PartitionFeed implements Closeable {
  static final int MAX_WAIT_MS = 100;

  private static final Duration RETRY_DELAY = Duration.ofMillis(20);
  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(10);

  /** An event, or else a split of this partition. {@code position} follows it. */
  record Item(FeedPosition position, @Nullable FeedEvent event, @Nullable Split split) {}

  /** An item for which it throws is passed again by the next read. */
  interface ItemHandler {
    void onItem(Item item) throws IOException;
  }

  /**
   * The result of one read.
   *
   * @param position follows the items, and the records after them that are neither
   * @param failure what has ended the read
   */
  record ReadResult(
      FeedPosition position,
      long lastKnownSequence,
      @Nullable String outageCause,
      @Nullable Exception failure) {}

  /** The partition's addresses or splits could not be fetched, which a later read repeats. */
  private static final class OutageException extends IOException {
    private static final long serialVersionUID = 1;

    OutageException(IOException cause) {
      super(cause.getMessage(), cause);
    }
  }

  private final SystemEnvironment environment = new SystemEnvironment(PollingSettings.PORTABLE);
  private final PartitionLocator locator;
  private final EventDecoder decoder;
  private final FeedPosition start;

  private SplitList splits = new SplitList(0, List.of());

  // Null until the partition is located. The client is separate from the reader's stream.
  private @Nullable FeedReader reader;
  private @Nullable FeedClient splitClient;

  /** Does not block. */
  PartitionFeed(PartitionLocator locator, FeedPosition start) throws IOException {
    this.locator = locator;
    this.start = start;
    decoder = new EventDecoder(start.clusterId(), start.partition());
  }

  FeedPosition getPosition() {
    return reader == null
        ? start
        : new FeedPosition(
            start.clusterId(),
            start.partition(),
            reader.getNextSequence() - 1,
            reader.getPreviousDigest());
  }

  /**
   * Moves to the oldest retained record that no gap follows, and returns the splits of this
   * partition that precede it.
   */
  List<Split> skipToOldest() throws IOException {
    long startNs = System.nanoTime();
    while (true) {
      String cause;
      try {
        if (getReader().trySkipToRetainedRecord()) {
          long sequence = getPosition().sequence();
          return sequence == start.sequence()
              ? List.of()
              : fetchSplits(sequence).splits().stream()
                  .map(SplitUpdate::split)
                  .filter(
                      split ->
                          split.parent() == start.partition() && split.forkSequence() < sequence)
                  .toList();
        }
        cause = getReader().getOutageCause();
      } catch (OutageException e) {
        cause = e.getMessage();
      }
      if (System.nanoTime() - startNs > OPEN_TIMEOUT.toNanos()) {
        throw new FeedUnavailableException(
            "the feed of partition " + start.partition() + " is unavailable: " + cause);
      }
      waitBeforeRetry();
    }
  }

  /** Waits up to {@link #MAX_WAIT_MS} for a record, or longer in an outage. */
  ReadResult readItems(ItemHandler handler) throws InterruptedIOException {
    String outageCause = null;
    Exception failure = null;
    try {
      getReader().pollRecords(MAX_WAIT_MS, entry -> passItem(entry, handler));
      outageCause = getReader().getOutageCause();
    } catch (OutageException e) {
      outageCause = e.getMessage();
    } catch (IOException | RuntimeException e) {
      failure = e;
    }
    if (outageCause != null) {
      waitBeforeRetry();
    }
    return new ReadResult(
        getPosition(), reader == null ? 0 : reader.getLastKnownSequence(), outageCause, failure);
  }

  @Override
  public void close() throws IOException {
    try (environment) {
      if (reader != null) {
        reader.close();
      }
    }
  }

  private FeedReader getReader() throws OutageException {
    if (reader == null) {
      try {
        splitClient = locator.createClient(environment, start.partition());
        // Through its fork, a child has only copies of its parent's records.
        long sequence = Math.max(start.sequence(), locator.findForkSequence(start.partition()));
        reader =
            new FeedReader(
                splitClient.createCopy(),
                sequence + 1,
                sequence == start.sequence() ? start.digest() : FeedReader.UNKNOWN_DIGEST,
                environment.getRandom().nextInt(NodeId.GROUP_SIZE));
        reader.enableLiveReceivers();
      } catch (IOException e) {
        throw new OutageException(e);
      }
    }
    return reader;
  }

  private void passItem(DecidedEntry entry, ItemHandler handler) throws IOException {
    BatchReader record = entry.getRecord();
    FeedEvent event =
        decoder.decodeEvent(
            record, entry.getReasonCode(), entry.getOriginalSequence(), entry.getDigest());
    if (event != null) {
      if (event.getType() == EventType.END_OF_DAY || event.cancelScope != KillScope.NULL_VAL) {
        event.range =
            fetchSplits(event.getSequence()).computeRange(start.partition(), event.getSequence());
      }
      handler.onItem(new Item(event.getPosition(), event, null));
    } else if (record.getSessionId() == Sessions.SEQUENCER
        && !record.isLegacy()
        && record.getRecordType() == RecordType.SPLIT_COMMITTED) {
      SplitCommit commit = SplitCommit.decodeRecord(record);
      if (!commit.isChild()) {
        fetchSplits(record.getSequence());
        handler.onItem(
            new Item(
                new FeedPosition(
                    start.clusterId(), start.partition(), record.getSequence(), entry.getDigest()),
                null,
                commit.toSplit(record.getSequence())));
      }
    }
  }

  /** Returns a list that is complete through {@code sequence}, and passes it to the locator. */
  private SplitList fetchSplits(long sequence) throws OutageException {
    if (splits.lastSequence() < sequence) {
      try {
        splits = Objects.requireNonNull(splitClient).fetchSplits(sequence);
      } catch (IOException e) {
        throw new OutageException(e);
      }
      locator.addSplits(splits.splits());
    }
    return splits;
  }

  private static void waitBeforeRetry() throws InterruptedIOException {
    try {
      Thread.sleep(RETRY_DELAY);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while the feed was unavailable");
    }
  }
}
