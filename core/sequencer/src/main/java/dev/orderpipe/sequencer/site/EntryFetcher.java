package dev.orderpipe.sequencer.site;

import dev.orderpipe.feed.exchange.FeedClient;
import dev.orderpipe.feed.format.BlockCursor;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.feed.message.FetchStatus;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.site.Site;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads another log's decided entries in order, from the feed of its sequencers. It fetches several
 * ranges of sequence numbers at once, because one connection can neither fill a long link nor hide
 * the retransmission of a lost packet. See journal/standby-link.md.
 */
final class EntryFetcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(EntryFetcher.class);
  private static final int MAX_FETCHES_PER_SEQUENCER = 12;
  private static final int MAX_FETCHES = 2 * MAX_FETCHES_PER_SEQUENCER;

  /** Complete ranges wait behind a delayed one, while their connections fetch later ones. */
  private static final int MAX_RANGES = 2 * MAX_FETCHES;

  /** A range's length in records follows from this, and from the records of the last range. */
  private static final int RANGE_BYTES = 1200 << 10;

  private static final int INITIAL_RECORD_BYTES = 64;
  private static final int TIMEOUT_MS = 1000;

  /** A sequencer's feed has an entry a few milliseconds after its commit. */
  private static final long UNDECIDED_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long OUTAGE_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Each attempt at a dead machine stalls the stream for {@link #TIMEOUT_MS}. */
  private static final long AVOIDANCE_NS = TimeUnit.SECONDS.toNanos(60);

  private static final int ALL_SLOTS = (1 << NodeId.GROUP_SIZE) - 1;
  private static final int NO_SLOT = -1;
  private static final long NO_RETRY = Long.MAX_VALUE;

  private final List<Range> ranges = new ArrayList<>();
  private final List<Range> freeRanges = new ArrayList<>();
  private final List<Fetch> fetches = new ArrayList<>();
  private final List<Fetch> idleFetches = new ArrayList<>();
  private final long[] avoidedUntilNs = new long[NodeId.GROUP_SIZE];
  private final int[] fetchCounts = new int[NodeId.GROUP_SIZE];
  private final DecidedEntry entry = new DecidedEntry();
  private final Environment environment;
  private final FeedClient feed;
  private final AtomicLong failureCount;
  private long requestedSequence;
  private long recordBytes = INITIAL_RECORD_BYTES;
  private long nextRetryNs = NO_RETRY;

  /** The first entry is the one with {@code lastSequence + 1}. */
  EntryFetcher(Environment environment, FeedClient feed, long lastSequence) {
    this.environment = environment;
    this.feed = feed;
    requestedSequence = lastSequence;
    failureCount = environment.getMetrics().register("site_fetch_failures_total");
  }

  /**
   * Repeats the failed fetches, and requests what {@code source} has through {@code lastSequence}.
   */
  void requestEntries(Site source, int leaderReplicaIndex, long lastSequence, long nowNs) {
    if (nowNs >= nextRetryNs) {
      retryRanges(source, leaderReplicaIndex, nowNs);
    }
    while (requestedSequence < lastSequence && ranges.size() < MAX_RANGES) {
      int replicaIndex = selectReplicaIndex(leaderReplicaIndex, nowNs);
      if (replicaIndex == NO_SLOT || nextRetryNs != NO_RETRY) {
        return;
      }
      Range range = freeRanges.isEmpty() ? new Range() : freeRanges.removeLast();
      range.reset(
          requestedSequence + 1,
          Math.min(lastSequence, requestedSequence + RANGE_BYTES / recordBytes));
      requestedSequence = range.lastSequence;
      ranges.add(range);
      startFetch(range, source, replicaIndex);
    }
  }

  /** Returns the next entry if it has arrived. An entry that spans two ranges comes twice. */
  @Nullable DecidedEntry peekEntry() {
    while (!ranges.isEmpty() && !ranges.getFirst().isRunning) {
      Range range = ranges.getFirst();
      if (range.readOffset < range.entries.getLength()) {
        return entry.wrap(range.buffer, range.readOffset);
      } else if (!range.isComplete()) {
        break;
      }
      freeRanges.add(ranges.removeFirst());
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
    return !ranges.isEmpty() && ranges.getFirst().absentReplicas == ALL_SLOTS;
  }

  long getNextDeadlineNs() {
    return nextRetryNs;
  }

  @Override
  public void close() {
    fetches.forEach(fetch -> fetch.worker.close());
  }

  private void retryRanges(Site source, int leaderReplicaIndex, long nowNs) {
    nextRetryNs = NO_RETRY;
    if (Arrays.stream(avoidedUntilNs).allMatch(untilNs -> untilNs > nowNs)) {
      Arrays.fill(avoidedUntilNs, 0);
    }
    for (Range range : ranges) {
      if (!range.isRunning && !range.isComplete()) {
        int replicaIndex = selectReplicaIndex(leaderReplicaIndex, nowNs);
        if (replicaIndex == NO_SLOT) {
          nextRetryNs = nowNs + UNDECIDED_RETRY_DELAY_NS;
          return;
        }
        startFetch(range, source, replicaIndex);
      }
    }
  }

  /** Prefers the followers, because every request waits for the leader's machine. */
  private int selectReplicaIndex(int leaderReplicaIndex, long nowNs) {
    int selected = NO_SLOT;
    int usableCount = 0;
    for (int offset = 1; offset <= NodeId.GROUP_SIZE && usableCount < 2; offset++) {
      int replicaIndex = (leaderReplicaIndex + offset) % NodeId.GROUP_SIZE;
      if (nowNs >= avoidedUntilNs[replicaIndex]) {
        usableCount++;
        selected =
            selected == NO_SLOT || fetchCounts[replicaIndex] < fetchCounts[selected]
                ? replicaIndex
                : selected;
      }
    }
    boolean isFull = fetches.size() - idleFetches.size() == MAX_FETCHES;
    return selected == NO_SLOT || isFull || fetchCounts[selected] == MAX_FETCHES_PER_SEQUENCER
        ? NO_SLOT
        : selected;
  }

  private void startFetch(Range range, Site source, int replicaIndex) {
    if (idleFetches.isEmpty()) {
      fetches.add(new Fetch(range));
      idleFetches.add(fetches.getLast());
    }
    Fetch fetch = idleFetches.removeLast();
    fetch.range = range;
    fetch.source = source;
    fetch.replicaIndex = replicaIndex;
    fetchCounts[replicaIndex]++;
    range.isRunning = true;
    fetch.worker.submit(fetch);
  }

  private void onFetchFailed(int replicaIndex, boolean isUndecided) {
    long nowNs = environment.getClock().getMonotonicNs();
    long delayNs = UNDECIDED_RETRY_DELAY_NS;
    if (!isUndecided) {
      failureCount.incrementAndGet();
      avoidedUntilNs[replicaIndex] = nowNs + AVOIDANCE_NS;
      delayNs =
          Arrays.stream(avoidedUntilNs).anyMatch(untilNs -> untilNs <= nowNs)
              ? 0
              : OUTAGE_RETRY_DELAY_NS;
    }
    nextRetryNs = Math.min(nextRetryNs, nowNs + delayNs);
  }

  /** While {@code isRunning}, only a worker uses {@code entries} and {@code nextSequence}. */
  private static final class Range {
    final BulkMessage entries = new BulkMessage();
    final Buffer buffer = new Buffer(0);
    long firstSequence;
    long nextSequence;
    long lastSequence;
    int readOffset;
    int absentReplicas;
    boolean isRunning;

    void reset(long newFirstSequence, long newLastSequence) {
      firstSequence = newFirstSequence;
      nextSequence = newFirstSequence;
      lastSequence = newLastSequence;
      entries.clear();
      readOffset = 0;
      absentReplicas = 0;
    }

    boolean isComplete() {
      return nextSequence > lastSequence;
    }

    void addEntries(BlockCursor fetched) throws IOException {
      for (DecidedEntry next = fetched.nextEntry();
          next != null && !isComplete();
          next = fetched.nextEntry()) {
        if (next.getLastSequence() >= nextSequence) {
          next.appendTo(entries);
          nextSequence = next.getLastSequence() + 1;
        }
      }
    }
  }

  /** One thread, which fetches one range at a time. */
  private final class Fetch implements Worker.Job {
    final Worker worker = environment.createWorker("site-fetcher", Environment.Priority.BACKGROUND);
    final FeedClient client = feed.createCopy();
    Range range;
    Site source = Site.NONE;
    FetchStatus status = FetchStatus.NOT_DECIDED;
    int replicaIndex;

    Fetch(Range range) {
      this.range = range;
      client.setTimeoutMs(TIMEOUT_MS);
    }

    @Override
    public void run() throws IOException {
      long startSequence;
      do {
        startSequence = range.nextSequence;
        FeedClient.Answer answer =
            client.fetchRange(
                source.getSequencerAddress(replicaIndex), startSequence, range.lastSequence);
        status = answer.status();
        range.addEntries(answer.entries());
      } while (!range.isComplete() && range.nextSequence > startSequence);
    }

    @Override
    public void complete(@Nullable IOException failure) {
      idleFetches.add(this);
      fetchCounts[replicaIndex]--;
      range.isRunning = false;
      range.buffer.wrap(range.entries.getArray());
      boolean isAbsent = failure == null && status == FetchStatus.ABSENT;
      range.absentReplicas =
          (range.absentReplicas & ~(1 << replicaIndex)) | (isAbsent ? 1 << replicaIndex : 0);
      if (range.isComplete()) {
        recordBytes =
            Math.ceilDiv(range.entries.getLength(), range.nextSequence - range.firstSequence);
      } else {
        LOG.debug(
            "Slot {} has not supplied sequence number {}: {}",
            replicaIndex,
            range.nextSequence,
            failure == null ? status : failure);
        onFetchFailed(
            replicaIndex, /* isUndecided= */ failure == null && status == FetchStatus.NOT_DECIDED);
      }
    }
  }
}
