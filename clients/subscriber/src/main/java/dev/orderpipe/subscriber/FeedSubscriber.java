package dev.orderpipe.subscriber;

import dev.orderpipe.feed.exchange.FeedClient;
import dev.orderpipe.feed.exchange.FeedReader;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.config.ClusterConfig;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;

/**
 * Reads every request and command of one partition with its confirmed decision, in sequence order:
 * first the retained ones, then new ones as they are decided. Node failures cause neither a gap nor
 * a repetition. One thread at a time may use it; its speed has no effect on the cluster. While it
 * is up to date, three daemon threads receive for it, until {@link #close}.
 */
public final class FeedSubscriber implements AutoCloseable {
  private static final int MAX_WAIT_MS = 100;
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);
  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(10);

  private final EventDecoder decoder;
  private final FeedPosition start;
  private final SystemEnvironment environment;
  private final FeedReader reader;
  private int eventCount;

  private FeedSubscriber(FeedAccess access, FeedPosition start) throws IOException {
    ClusterConfig config = access.config();
    access.checkPosition(start);
    this.start = start;
    decoder = new EventDecoder(start.clusterId(), start.partition());
    environment = new SystemEnvironment(PollingSettings.PORTABLE);
    FeedClient client =
        new FeedClient(
            environment, config.getTransportSettings(start.partition()), access.feedKey());
    reader =
        new FeedReader(
            client,
            start.sequence() + 1,
            start.digest(),
            environment.getRandom().nextInt(NodeId.GROUP_SIZE));
    reader.enableLiveReceivers();
  }

  /** Continues after {@code position}, which must belong to this cluster. Does not block. */
  public static FeedSubscriber openAfter(FeedAccess access, FeedPosition position)
      throws IOException {
    return new FeedSubscriber(access, position);
  }

  /**
   * Starts at the oldest retained event that no gap follows.
   *
   * @throws FeedUnavailableException unless two sequencers answer within 10 seconds
   */
  public static FeedSubscriber openAtOldest(FeedAccess access, int partition) throws IOException {
    FeedSubscriber subscriber = new FeedSubscriber(access, access.getPosition(partition, 0));
    long startNs = System.nanoTime();
    try {
      while (!subscriber.reader.trySkipToRetainedRecord()) {
        if (System.nanoTime() - startNs > OPEN_TIMEOUT.toNanos()) {
          throw new FeedUnavailableException(
              "the feed of partition "
                  + partition
                  + " is unavailable: "
                  + subscriber.reader.getOutageCause());
        }
        waitBeforeRetry();
      }
      return subscriber;
    } catch (IOException e) {
      subscriber.close();
      throw e;
    }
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
    reader.pollRecords(MAX_WAIT_MS, entry -> passEvent(entry, handler));
    if (reader.getOutageCause() != null) {
      waitBeforeRetry();
    }
    return eventCount;
  }

  /** Returns where to resume. It also advances over records that are no events, such as queries. */
  public FeedPosition getPosition() {
    return new FeedPosition(
        start.clusterId(),
        start.partition(),
        reader.getNextSequence() - 1,
        reader.getPreviousDigest());
  }

  /** Returns how many sequence numbers were known to be waiting at the end of the last poll. */
  public long getBacklog() {
    return Math.max(0, reader.getLastKnownSequence() - getPosition().sequence());
  }

  /** Returns why no sequencer served the last poll, if none did. */
  public Optional<String> getOutageCause() {
    return Optional.ofNullable(reader.getOutageCause());
  }

  @Override
  public void close() {
    try (environment) {
      reader.close();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot close the feed's connection", e);
    }
  }

  private void passEvent(DecidedEntry entry, FeedHandler handler) throws IOException {
    FeedEvent event =
        decoder.decodeEvent(
            entry.getRecord(),
            entry.getReasonCode(),
            entry.getOriginalSequence(),
            entry.getDigest());
    if (event != null) {
      handler.onEvent(event);
      eventCount++;
    }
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
