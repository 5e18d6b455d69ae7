package dev.orderpipe.sequencer.site;

import dev.orderpipe.feed.exchange.FeedClient;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.feed.message.FetchStatus;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.slot.SiteMessage.Status;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads another site's decided entries in order, from the feed of its sequencers. It fetches
 * several ranges of sequence numbers at once, because one connection can neither fill a long link
 * nor hide the retransmission of a lost packet. See journal/standby-link.md.
 */
final class EntryFetcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(EntryFetcher.class);

  /** Leaves some of a sequencer's 16 connections to its peers, even if it serves all ranges. */
  private static final int MAX_RANGES = 12;

  /** About 2 MB of standard traffic, and at most 17 MB. */
  private static final int MAX_RANGE_RECORDS = 1 << 16;

  private static final int TIMEOUT_MS = 1000;

  /** A sequencer's feed has an entry a few milliseconds after its commit. */
  private static final long UNDECIDED_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long OUTAGE_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Each attempt at a dead machine stalls the stream for {@link #TIMEOUT_MS}. */
  private static final long AVOIDANCE_NS = TimeUnit.SECONDS.toNanos(60);

  private static final int ALL_SLOTS = (1 << NodeId.GROUP_SIZE) - 1;

  private final ArrayDeque<Range> ranges = new ArrayDeque<>();
  private final ArrayDeque<Range> freeRanges = new ArrayDeque<>();
  private final long[] avoidedUntilNs = new long[NodeId.GROUP_SIZE];
  private final DecidedEntry entry = new DecidedEntry();
  private final Environment environment;
  private final FeedClient feed;
  private final AtomicLong failureCount;
  private long requestedSequence;
  private int requestCount;

  /** The first entry is the one with {@code lastSequence + 1}. */
  EntryFetcher(Environment environment, FeedClient feed, long lastSequence) {
    this.environment = environment;
    this.feed = feed;
    requestedSequence = lastSequence;
    failureCount = environment.getMetrics().register("site_fetch_failures_total");
  }

  /** Requests what {@code source} has announced in {@code status}, as far as ranges are free. */
  void requestEntries(Site source, Status status, long nowNs) {
    while (requestedSequence < status.lastSequence() && ranges.size() < MAX_RANGES) {
      Range range = freeRanges.isEmpty() ? new Range() : freeRanges.removeLast();
      range.reset(
          requestedSequence + 1,
          Math.min(status.lastSequence(), requestedSequence + MAX_RANGE_RECORDS));
      requestedSequence = range.lastSequence;
      ranges.addLast(range);
    }
    for (int count = ranges.size(); count > 0; count--) {
      Range range = ranges.removeFirst();
      ranges.addLast(range);
      if (nowNs >= range.retryNs) {
        range.startFetch(source, selectSlot(status.slot(), nowNs));
      }
    }
  }

  /** Returns the next entry if it has arrived. An entry that spans two ranges comes twice. */
  @Nullable DecidedEntry peekEntry() {
    for (Range range = ranges.peekFirst();
        range != null && !range.isRunning;
        range = ranges.peekFirst()) {
      if (range.readOffset < range.entries.getLength()) {
        return entry.wrap(range.buffer, range.readOffset);
      } else if (!range.isComplete()) {
        break;
      }
      freeRanges.addLast(ranges.removeFirst());
    }
    return null;
  }

  /** Skips the last result of {@link #peekEntry}. */
  void skipEntry() {
    ranges.getFirst().readOffset += entry.getLength();
  }

  /**
   * Returns whether all three sequencers have answered that they no longer retain the next entry.
   */
  boolean hasGap() {
    return !ranges.isEmpty() && ranges.getFirst().absentSlots == ALL_SLOTS;
  }

  /** Only the first range counts; the others are retried at the next heartbeat at the latest. */
  long getNextDeadlineNs() {
    return ranges.isEmpty() ? Long.MAX_VALUE : ranges.getFirst().retryNs;
  }

  @Override
  public void close() {
    ranges.forEach(range -> range.worker.close());
    freeRanges.forEach(range -> range.worker.close());
  }

  /** Alternates between the followers, because every request waits for the leader's machine. */
  private int selectSlot(int leaderSlot, long nowNs) {
    int firstOffset = 1 + (requestCount++ & 1);
    for (int offset : new int[] {firstOffset, NodeId.GROUP_SIZE - firstOffset, 0}) {
      int slot = (leaderSlot + offset) % NodeId.GROUP_SIZE;
      if (nowNs >= avoidedUntilNs[slot]) {
        return slot;
      }
    }
    Arrays.fill(avoidedUntilNs, 0);
    return (leaderSlot + firstOffset) % NodeId.GROUP_SIZE;
  }

  /**
   * While {@code isRunning}, only the worker uses {@code entries}, {@code nextSequence} and {@code
   * status}.
   */
  private final class Range implements Worker.Job {
    final Worker worker = environment.createWorker("site-fetcher", Environment.Priority.BACKGROUND);
    final FeedClient client = feed.createCopy();
    final BulkMessage entries = new BulkMessage();
    final Buffer buffer = new Buffer(0);
    Site source = Site.NONE;
    FetchStatus status = FetchStatus.NOT_DECIDED;
    long nextSequence;
    long lastSequence;
    long retryNs;
    int readOffset;
    int slot;
    int absentSlots;
    boolean isRunning;

    void reset(long firstSequence, long newLastSequence) {
      nextSequence = firstSequence;
      lastSequence = newLastSequence;
      entries.clear();
      readOffset = 0;
      absentSlots = 0;
      retryNs = 0;
    }

    boolean isComplete() {
      return nextSequence > lastSequence;
    }

    void startFetch(Site newSource, int newSlot) {
      source = newSource;
      slot = newSlot;
      isRunning = true;
      retryNs = Long.MAX_VALUE;
      worker.submit(this);
    }

    @Override
    public void run() throws IOException {
      client.setTimeoutMs(TIMEOUT_MS);
      long startSequence;
      do {
        startSequence = nextSequence;
        FeedClient.Answer answer =
            client.fetchRange(source.getSequencerAddress(slot), nextSequence, lastSequence);
        status = answer.status();
        for (DecidedEntry fetched = answer.entries().nextEntry();
            fetched != null && !isComplete();
            fetched = answer.entries().nextEntry()) {
          if (fetched.getLastSequence() >= nextSequence) {
            fetched.appendTo(entries);
            nextSequence = fetched.getLastSequence() + 1;
          }
        }
      } while (!isComplete() && nextSequence > startSequence);
    }

    @Override
    public void complete(@Nullable IOException failure) {
      isRunning = false;
      buffer.wrap(entries.getArray());
      absentSlots =
          failure == null && status == FetchStatus.ABSENT
              ? absentSlots | 1 << slot
              : absentSlots & ~(1 << slot);
      if (isComplete()) {
        return;
      }
      long nowNs = environment.getClock().getMonotonicNs();
      if (failure == null && status == FetchStatus.NOT_DECIDED) {
        retryNs = nowNs + UNDECIDED_RETRY_DELAY_NS;
        return;
      }
      LOG.debug(
          "Cannot fetch sequence number {} from slot {}: {}",
          nextSequence,
          slot,
          failure == null ? status : failure);
      failureCount.incrementAndGet();
      avoidedUntilNs[slot] = nowNs + AVOIDANCE_NS;
      boolean hasAlternative = Arrays.stream(avoidedUntilNs).anyMatch(untilNs -> untilNs <= nowNs);
      retryNs = hasAlternative ? nowNs : nowNs + OUTAGE_RETRY_DELAY_NS;
    }
  }
}
