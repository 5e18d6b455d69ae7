package dev.orderpipe.recorder;

import dev.orderpipe.feed.filter.RecordKeys;
import dev.orderpipe.feed.format.BlockCursor;
import dev.orderpipe.feed.message.FetchStatus;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.MessageSink;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Streams their matches to gateways at similar positions. One of their connections' threads at a
 * time is the <i>driver</i>, which scans the entries once for all, while the others wait. It polls,
 * because waking it would take the polling thread's time. See journal/order-reports.md.
 */
final class GatewayStreams {
  /** The next request proves that the gateway still exists, and renews its filter. */
  private static final long MAX_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

  private static final long MIN_POLL_INTERVAL_NS =
      TimeUnit.MILLISECONDS.toNanos(FeedProgress.GATEWAY_DEFERRAL_MS);

  /** Bounds the messages of all streams together. */
  private static final long POLL_INTERVAL_NS_PER_STREAM = TimeUnit.MICROSECONDS.toNanos(300);

  /** A gateway without matches learns its position so often. */
  private static final long POSITION_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

  static final int SCAN_BYTES = 64 << 10;

  /** The matches of one round must fit a message. */
  private static final int MAX_SCANS_PER_ROUND = 4;

  /** Only the driver calls it. */
  interface EntrySource {
    /** Returns about {@link #SCAN_BYTES} from {@code sequence} on, or null if it lacks that one. */
    @Nullable BlockCursor readEntries(long sequence, long lastSequence) throws IOException;
  }

  /** One request's interim answers. {@code message} must outlast the handler of {@code sink}. */
  static final class Stream {
    private final Semaphore signal = new Semaphore(0);
    private final FilterScan scan;
    private final MessageSink sink;
    private final ResponseEncoder encoder;
    private final BulkMessage message;
    private final long idleTimeoutNs;
    private long startNs;
    private long sendNs;
    private boolean lacksEntry;
    private volatile boolean isEnded;

    Stream(
        FilterScan scan,
        MessageSink sink,
        ResponseEncoder encoder,
        BulkMessage message,
        int maxWaitMs) {
      this.scan = scan;
      this.sink = sink;
      this.encoder = encoder;
      this.message = message;
      idleTimeoutNs = TimeUnit.MILLISECONDS.toNanos(maxWaitMs);
    }
  }

  private final AuditEntryRing ring;
  private final EntrySource source;
  private final FeedProgress progress;
  private final Clock clock;
  private final Disk disk;

  // Guarded by this.
  private final List<Stream> joiningStreams = new ArrayList<>();
  private boolean hasDriver;

  // These belong to the driver.
  private final List<Stream> streams = new ArrayList<>();
  private final RecordKeys keys = new RecordKeys();
  private FilterScan[] scans = {};

  /** {@code disk} only provides the pauses. */
  GatewayStreams(
      AuditEntryRing ring, EntrySource source, FeedProgress progress, Clock clock, Disk disk) {
    this.ring = ring;
    this.source = source;
    this.progress = progress;
    this.clock = clock;
    this.disk = disk;
  }

  /**
   * Returns when {@code stream} has ended, and false if the source lacks its next entry. Its scan
   * may have unsent matches.
   */
  boolean tryServeStream(Stream stream) throws IOException {
    stream.startNs = clock.getMonotonicNs();
    stream.sendNs = stream.startNs;
    boolean isDriver;
    synchronized (this) {
      joiningStreams.add(stream);
      isDriver = !hasDriver;
      hasDriver = true;
    }
    if (!isDriver) {
      stream.signal.acquireUninterruptibly();
    }
    if (!stream.isEnded) {
      try {
        while (!stream.isEnded) {
          runRound(stream);
        }
      } finally {
        appointDriver(stream);
      }
    }
    return !stream.lacksEntry;
  }

  private synchronized void appointDriver(Stream endedStream) {
    streams.addAll(joiningStreams);
    joiningStreams.clear();
    streams.remove(endedStream);
    scans = listScans();
    hasDriver = !streams.isEmpty();
    if (hasDriver) {
      streams.getLast().signal.release();
    }
  }

  private void runRound(Stream driverStream) throws IOException {
    long lastSequence = ring.getLastSequence();
    synchronized (this) {
      if (streams.addAll(joiningStreams)) {
        joiningStreams.clear();
        scans = listScans();
      }
    }
    long missingSequence = scanThrough(lastSequence);
    long nowNs = clock.getMonotonicNs();
    for (int index = streams.size() - 1; index >= 0; index--) {
      Stream stream = streams.get(index);
      stream.lacksEntry = stream.scan.getNextSequence() <= missingSequence;
      if (stream.lacksEntry || !trySendMatches(stream, lastSequence, nowNs)) {
        streams.remove(index);
        scans = listScans();
        stream.isEnded = true;
        stream.signal.release();
      }
    }
    if (!driverStream.isEnded && findOldestSequence() > lastSequence) {
      awaitEntries(lastSequence);
    }
  }

  /** Returns 0, or the sequence number of a scan that the source lacks. */
  private long scanThrough(long lastSequence) throws IOException {
    for (int scanCount = 0; scanCount < MAX_SCANS_PER_ROUND; scanCount++) {
      long sequence = findOldestSequence();
      if (sequence > lastSequence) {
        return 0;
      }
      BlockCursor entries = source.readEntries(sequence, lastSequence);
      if (entries == null) {
        return sequence;
      }
      FilterScan.scanEntries(entries, keys, scans);
    }
    return 0;
  }

  private long findOldestSequence() {
    long sequence = Long.MAX_VALUE;
    for (FilterScan scan : scans) {
      sequence = scan.hasOtherHistory() ? sequence : Math.min(sequence, scan.getNextSequence());
    }
    return sequence;
  }

  /** Returns false if the stream must end. */
  private boolean trySendMatches(Stream stream, long lastSequence, long nowNs) {
    FilterScan scan = stream.scan;
    boolean hasProgressed = scan.getNextSequence() > scan.getFirstUnsentSequence();
    if (scan.hasOtherHistory() || nowNs - stream.startNs >= MAX_DURATION_NS) {
      return false;
    }
    if (scan.isAwaited()) {
      progress.recordLiveGateway(nowNs);
    } else if (!hasProgressed || nowNs - stream.sendNs < POSITION_INTERVAL_NS) {
      return hasProgressed || nowNs - stream.sendNs < stream.idleTimeoutNs;
    }
    stream.sendNs = nowNs;
    stream.encoder.beginAnswer(stream.message);
    scan.appendMatches(stream.message);
    stream.encoder.finishAnswer(
        stream.message, FetchStatus.FOUND, /* nextSequence= */ 0, lastSequence);
    try {
      return stream.sink.sendMessage(stream.message);
    } catch (IOException _) {
      // The connection's thread gets the same failure when it writes the response.
      return false;
    }
  }

  private void awaitEntries(long lastSequence) throws IOException {
    if (progress.isIdle()) {
      int timeoutMs = (int) TimeUnit.NANOSECONDS.toMillis(POSITION_INTERVAL_NS / 2);
      progress.awaitDecision(() -> ring.getLastSequence() > lastSequence, timeoutMs);
    } else {
      disk.pause(Math.max(MIN_POLL_INTERVAL_NS, streams.size() * POLL_INTERVAL_NS_PER_STREAM));
    }
  }

  private FilterScan[] listScans() {
    return streams.stream().map(stream -> stream.scan).toArray(FilterScan[]::new);
  }
}
