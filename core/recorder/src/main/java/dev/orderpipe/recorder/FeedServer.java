package dev.orderpipe.recorder;

import dev.orderpipe.feed.exchange.FeedEnvelope;
import dev.orderpipe.feed.exchange.SplitList;
import dev.orderpipe.feed.exchange.TicketTable;
import dev.orderpipe.feed.filter.RecordKeys;
import dev.orderpipe.feed.format.BlockCursor;
import dev.orderpipe.feed.message.FetchRequestDecoder;
import dev.orderpipe.feed.message.FetchStatus;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.MessageSink;
import dev.orderpipe.io.Network;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.transport.SlotChannel;
import dev.orderpipe.recorder.store.AuditFile;
import dev.orderpipe.recorder.store.AuditFileReader;
import dev.orderpipe.recorder.store.AuditStore;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers subscribers on the threads of their connections: from the ring, or else from the record
 * files. A subscriber that is up to date gets a {@link LiveStream} first. No subscriber can make
 * the polling thread wait.
 */
final class FeedServer implements Network.BulkHandler {
  private static final Logger LOG = LoggerFactory.getLogger(FeedServer.class);
  private static final int RESPONSE_BYTES = 256 << 10;
  private static final int MAX_WAIT_MS = 250;

  /** A standby site is far away, so it needs long answers. One more block must fit a message. */
  private static final int RANGE_RESPONSE_BYTES = 3 << 19;

  /**
   * Limits a subscriber's reads of the files to 100 MB/s while requests arrive, but no backfill's.
   */
  private static final long PAUSE_NS_PER_BYTE = 10;

  /** A subscriber that is at most this many records behind counts as up to date. */
  private static final int MAX_LIVE_BACKLOG = 4096;

  /** Two sequencers serve 200 gateways, and some of them also read the history. */
  private static final int MAX_GATEWAY_READERS = 128;

  private static final int MAX_WAITING_GATEWAYS = 112;

  /** A gateway that is further behind would delay the up-to-date ones. */
  private static final int MAX_RING_BACKLOG = 32_768;

  /**
   * Gateways up to so far behind share a second scan, because many separate scans saturate a core
   * and never catch up. One that is further behind scans by itself.
   */
  private static final int MAX_SHARED_BACKLOG = 1 << 23;

  /** An answer starts at {@code firstSequence}, and ends once it reaches one of the other two. */
  private record Extent(long firstSequence, long lastSequence, int minBytes) {}

  /** What one connection's thread reuses. Deriving the envelopes' keys is slow. */
  private record Scratch(
      FeedEnvelope envelope,
      ResponseEncoder encoder,
      BulkMessage readWindow,
      BulkMessage interimMessage,
      BulkMessage scannedEntries,
      BulkMessage matches,
      BlockCursor cursor) {}

  /** Appends the body of an answer, and returns its status, which is {@code ABSENT} without one. */
  private interface BodyWriter {
    FetchStatus appendBody(BulkMessage response) throws IOException;
  }

  private final SubscriberTable subscribers = new SubscriberTable();
  private final SubscriberTable gateways =
      new SubscriberTable(MAX_GATEWAY_READERS, MAX_WAITING_GATEWAYS);
  private final TicketTable tickets;
  private final Environment environment;
  private final SlotChannel slots;
  private final AuditEntryRing ring;
  private final FeedProgress progress;
  private final StreamSender streams;
  private final GatewayStreams liveGateways;
  private final GatewayStreams laggingGateways;
  private final SubscriberTable.Subscriber laggingReader = new SubscriberTable.Subscriber();

  /**
   * A {@code ThreadLocal} would keep this server alive as long as any thread that it has served.
   */
  private final Map<Thread, Scratch> scratchByThread =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final Function<Thread, Scratch> scratchFactory;

  private volatile @Nullable AuditStore store;

  FeedServer(
      RecorderContext context, AuditEntryRing ring, FeedProgress progress, StreamSender streams) {
    this.progress = progress;
    this.ring = ring;
    this.streams = streams;
    environment = context.environment();
    Clock clock = environment.getClock();
    liveGateways = new GatewayStreams(ring, this::readRing, progress, clock, context.disk());
    laggingGateways = new GatewayStreams(ring, this::readBacklog, progress, clock, context.disk());
    tickets = new TicketTable(environment.getRandom().nextLong());
    slots = context.transport().getSlotChannel();
    AtomicLong sentBytes = environment.getMetrics().register("feed_sent_bytes_total");
    scratchFactory =
        _ -> {
          FeedEnvelope envelope =
              FeedEnvelope.forServer(
                  environment, context.transport().getKeyring(), context.transportSettings());
          return new Scratch(
              envelope,
              new ResponseEncoder(envelope, ring, sentBytes),
              new BulkMessage(),
              new BulkMessage(),
              new BulkMessage(),
              new BulkMessage(),
              new BlockCursor());
        };
  }

  private Scratch getScratch() {
    return scratchByThread.computeIfAbsent(Thread.currentThread(), scratchFactory);
  }

  void setStore(AuditStore store) {
    this.store = store;
  }

  @Override
  public void handle(byte[] bytes, BulkMessage response) throws IOException {
    BulkMessage body = new BulkMessage();
    body.append(bytes);
    FeedEnvelope envelope = getScratch().envelope;
    long nonce = envelope.openMessage(body);
    if (envelope.answerKeyRequest(body, nonce, response)) {
      return;
    }
    getScratch().encoder.beginExchange(nonce, slots);
    FetchRequestDecoder request = decodeRequest(body);
    if (request.listsSplits() != 0) {
      getScratch()
          .encoder
          .encodeSplits(response, new SplitList(slots.getSplitsSequence(), slots.getSplits()));
      return;
    }
    if (request.ticket() == TicketTable.NO_TICKET) {
      getScratch().encoder.encodeTicket(response, tickets);
      return;
    }
    tickets.redeemTicket(request.ticket());
    AuditStore files = store;
    if (files == null) {
      throw new IOException("this sequencer has not opened its audit record yet");
    }
    int principal = envelope.getPrincipal();
    if (Sessions.isGateway(principal) && body.getLength() == 0) {
      throw new IOException("a gateway's key is the wrong key for the whole feed");
    } else if (Sessions.isGateway(principal)) {
      answerGateway(
          files,
          request,
          new FilterScan(body, request.sequence(), principal, getScratch().matches),
          response);
      return;
    }
    if (body.getLength() > 0) {
      throw new IOException("only a gateway's feed request can have a filter");
    }
    long arrivalNs = environment.getClock().getMonotonicNs();
    SubscriberTable.Subscriber subscriber =
        subscribers.admitSubscriber(
            request.subscriberId(), request.maxWaitMs() > 0, request.redundant() != 0, arrivalNs);
    long sequence = request.sequence();
    int maxWaitMs = Math.min(request.maxWaitMs(), MAX_WAIT_MS);
    MessageSink sink = response.getInterimSink();
    progress.awaitDecision(() -> request.sequence() <= getLastSequence(files), maxWaitMs);
    long backlog = ring.getLastSequence() + 1 - sequence;
    if (sink != null && maxWaitMs > 0 && backlog > 0 && backlog <= MAX_LIVE_BACKLOG) {
      sequence = streamEntries(sink, sequence, maxWaitMs);
    }
    Extent extent =
        request.lastSequence() == 0
            ? new Extent(sequence, Long.MAX_VALUE, RESPONSE_BYTES)
            : new Extent(sequence, request.lastSequence(), RANGE_RESPONSE_BYTES);
    encodeResponse(
        files,
        sequence,
        answer ->
            copyEntries(files, extent, subscriber, answer) ? FetchStatus.FOUND : FetchStatus.ABSENT,
        /* namesNextGap= */ maxWaitMs == 0 && request.lastSequence() == 0,
        arrivalNs,
        response);
  }

  /** Leaves what follows the request's fields in {@code body}. */
  private static FetchRequestDecoder decodeRequest(BulkMessage body) throws IOException {
    if (body.getLength() < FetchRequestDecoder.BLOCK_LENGTH) {
      throw new IOException("a feed request cannot have " + body.getLength() + " bytes");
    }
    int offset = body.getOffset();
    body.trim(FetchRequestDecoder.BLOCK_LENGTH, 0);
    return new FetchRequestDecoder()
        .wrap(
            new Buffer(body.getArray()),
            offset,
            FetchRequestDecoder.BLOCK_LENGTH,
            FetchRequestDecoder.SCHEMA_VERSION);
  }

  /** A gateway gets only what its filter selects, and nothing of it runs on the polling thread. */
  private void answerGateway(
      AuditStore files, FetchRequestDecoder request, FilterScan scan, BulkMessage response)
      throws IOException {
    long arrivalNs = environment.getClock().getMonotonicNs();
    int maxWaitMs = Math.min(request.maxWaitMs(), MAX_WAIT_MS);
    SubscriberTable.Subscriber gateway =
        gateways.admitSubscriber(
            request.subscriberId(), maxWaitMs > 0, /* isRedundant= */ false, arrivalNs);
    MessageSink sink = response.getInterimSink();
    long backlog = getLastSequence(files) - request.sequence();
    boolean isLagging = backlog >= MAX_RING_BACKLOG;
    Scratch own = getScratch();
    boolean wasStreamed =
        sink != null
            && maxWaitMs > 0
            && backlog < MAX_SHARED_BACKLOG
            && (!isLagging || request.sequence() <= ring.getLastSequence())
            && (isLagging ? laggingGateways : liveGateways)
                .tryServeStream(
                    new GatewayStreams.Stream(
                        scan, sink, own.encoder, own.interimMessage, maxWaitMs));
    // A lagging stream makes no progress while the shared scan is still behind it.
    boolean awaitsScan = wasStreamed && isLagging && !scan.hasOtherHistory();
    encodeResponse(
        files,
        scan.getFirstUnsentSequence(),
        body -> {
          if (scan.getNextSequence() == scan.getFirstUnsentSequence()
              && !awaitsScan
              && !tryScanEntries(files, scan, gateway)) {
            return scan.hasOtherHistory() ? FetchStatus.OTHER_HISTORY : FetchStatus.ABSENT;
          }
          scan.appendMatches(body);
          return FetchStatus.FOUND;
        },
        /* namesNextGap= */ maxWaitMs == 0,
        arrivalNs,
        response);
  }

  private @Nullable BlockCursor readRing(long sequence, long lastSequence) {
    Scratch scratch = getScratch();
    BulkMessage entries = scratch.scannedEntries;
    entries.clear();
    long number = ring.findEntry(sequence);
    return number == AuditEntryRing.NOT_FOUND
            || ring.getFirstSequence(number) > sequence
            || ring.copyEntries(number, lastSequence, GatewayStreams.SCAN_BYTES, entries) == 0
        ? null
        : scratch.cursor.wrapEntries(entries);
  }

  private @Nullable BlockCursor readBacklog(long sequence, long lastSequence) throws IOException {
    BlockCursor entries = readRing(sequence, lastSequence);
    if (entries != null) {
      return entries;
    }
    BulkMessage blocks = getScratch().scannedEntries;
    blocks.clear();
    Extent extent = new Extent(sequence, Long.MAX_VALUE, GatewayStreams.SCAN_BYTES);
    return copyFromFile(Objects.requireNonNull(store), extent, laggingReader, blocks)
        ? getScratch().cursor.wrap(blocks)
        : null;
  }

  private boolean tryScanEntries(
      AuditStore files, FilterScan scan, SubscriberTable.Subscriber gateway) throws IOException {
    BulkMessage entries = getScratch().scannedEntries;
    entries.clear();
    if (!copyEntries(
        files,
        new Extent(scan.getNextSequence(), Long.MAX_VALUE, RESPONSE_BYTES),
        gateway,
        entries)) {
      return false;
    }
    FilterScan.scanEntries(getScratch().cursor.wrap(entries), new RecordKeys(), scan);
    return !scan.hasOtherHistory();
  }

  /** Returns false if the record lacks the first sequence number of {@code extent}. */
  private boolean copyEntries(
      AuditStore files, Extent extent, SubscriberTable.Subscriber subscriber, BulkMessage target)
      throws IOException {
    return getScratch()
                .encoder
                .copyFromRing(
                    extent.firstSequence(), extent.lastSequence(), extent.minBytes(), target)
            != 0
        || copyFromFile(files, extent, subscriber, target);
  }

  /** Returns the first sequence number that was not sent. */
  private long streamEntries(MessageSink sink, long sequence, int maxWaitMs) {
    Clock clock = environment.getClock();
    progress.recordLiveSubscriber(clock.getMonotonicNs());
    LiveStream stream =
        new LiveStream(
            sink,
            getScratch().encoder,
            getScratch().interimMessage,
            clock,
            sequence,
            TimeUnit.MILLISECONDS.toNanos(maxWaitMs));
    // This thread sends the first message, which is slow until the code is loaded and compiled.
    if (stream.tryContinue(ring.getLastSequence(), clock.getMonotonicNs())
        && streams.tryAddStream(stream)) {
      stream.awaitEnd();
    }
    return stream.getNextSequence();
  }

  private void encodeResponse(
      AuditStore files,
      long sequence,
      BodyWriter body,
      boolean namesNextGap,
      long arrivalNs,
      BulkMessage response)
      throws IOException {
    ResponseEncoder encoder = getScratch().encoder;
    encoder.beginAnswer(response);
    // This read must precede that of the last sequence number.
    // A standby's log may end before a position that the primary has.
    boolean coversLog =
        progress.coversLogAfter(arrivalNs) && slots.getSiteMap().isPrimary(slots.getSiteId());
    FetchStatus status;
    if (sequence > getLastSequence(files)) {
      status = progress.isLive() ? FetchStatus.NOT_DECIDED : FetchStatus.BEHIND;
    } else {
      status = body.appendBody(response);
    }
    long lastSequence = getLastSequence(files);
    long nextSequence = 0;
    if (status == FetchStatus.ABSENT) {
      nextSequence = findNextSequence(files, sequence);
    } else if (status == FetchStatus.FOUND && namesNextGap) {
      nextSequence = findNextGap(files, sequence);
    } else if (status == FetchStatus.NOT_DECIDED && coversLog) {
      nextSequence = lastSequence + 1;
    }
    encoder.finishAnswer(response, status, nextSequence, lastSequence);
  }

  private static long findNextGap(AuditStore files, long sequence) {
    return files.listGaps().stream()
        .mapToLong(AuditStore.Gap::firstSequence)
        .filter(first -> first > sequence)
        .min()
        .orElse(0);
  }

  private long getLastSequence(AuditStore files) {
    return Math.max(ring.getLastSequence(), files.getLastSequence());
  }

  private long findNextSequence(AuditStore files, long sequence) {
    long number = ring.findEntry(sequence);
    long ringSequence =
        number == AuditEntryRing.NOT_FOUND ? Long.MAX_VALUE : ring.getFirstSequence(number);
    return Math.min(ringSequence, files.getNextFileSequence(sequence));
  }

  private boolean copyFromFile(
      AuditStore files, Extent extent, SubscriberTable.Subscriber subscriber, BulkMessage response)
      throws IOException {
    long sequence = extent.firstSequence();
    AuditFile file = files.findFile(sequence);
    if (file == null) {
      return false;
    }
    SubscriberTable.ReadPosition previous = subscriber.readPosition;
    boolean continuesRead =
        previous.fileName().equals(file.name()) && previous.sequence() == sequence;
    subscriber.readPosition =
        new SubscriberTable.ReadPosition(file.name(), file.firstSequence(), 0);
    try (AuditFileReader reader =
        new AuditFileReader(files.getDisk(), file.name(), getScratch().readWindow)) {
      reader.seek(
          sequence, continuesRead ? previous.position() : files.findSeekPosition(file, sequence));
      long nextSequence;
      do {
        nextSequence = reader.readBlock(response).lastSequence() + 1;
        subscriber.readPosition =
            new SubscriberTable.ReadPosition(file.name(), nextSequence, reader.getPosition());
      } while (reader.getPosition() < file.length()
          && response.getLength() < extent.minBytes()
          && nextSequence <= extent.lastSequence());
    } catch (IOException e) {
      LOG.warn("Cannot read sequence number {} from {}: {}", sequence, file.name(), e.toString());
      environment.getMetrics().register(Recorder.FAILURE_METRIC).incrementAndGet();
      files.reportSuspectFile(file);
      throw e;
    }
    if (!progress.isIdle() && extent.lastSequence() == Long.MAX_VALUE) {
      files.getDisk().pause(response.getLength() * PAUSE_NS_PER_BYTE);
    }
    return true;
  }
}
