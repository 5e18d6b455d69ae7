package dev.orderpipe.feed.exchange;

import dev.orderpipe.feed.format.BlockCursor;
import dev.orderpipe.feed.message.FetchRequestEncoder;
import dev.orderpipe.feed.message.FetchResponseDecoder;
import dev.orderpipe.feed.message.FetchStatus;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.MessageSource;
import dev.orderpipe.io.Network;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.KeyRevokedException;
import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.protocol.auth.Keyring;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.transport.TransportSettings;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fetches decided entries from the sequencers of one partition. Blocking, and not thread-safe. */
public final class FeedClient {
  /**
   * One sequencer's answer.
   *
   * @param nextSequence where its record resumes, if the status is {@code ABSENT}. With {@code
   *     FOUND} and without a wait, where its next gap starts, or 0. See also {@link #coversLog}.
   * @param lastSequence its newest confirmed decision
   * @param entries may start before the requested sequence number; valid until the next fetch
   */
  public record Answer(
      FetchStatus status, long nextSequence, long lastSequence, BlockCursor entries) {
    /** Returns whether its log ended by {@code lastSequence} when the request arrived. */
    boolean coversLog() {
      return status == FetchStatus.NOT_DECIDED && nextSequence != 0;
    }
  }

  private static final long SEARCH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A new connection and its ticket take three round trips, each of which may take this long. */
  private static final int SEARCH_TIMEOUT_MS = 500;

  private final BulkMessage response = new BulkMessage();
  private final BlockCursor entries = new BlockCursor();
  private final Map<InetSocketAddress, Long> ticketsBySequencer = new HashMap<>();
  private final Environment environment;
  private final FeedEnvelope envelope;
  private final TransportSettings settings;
  private final Keyring keyring;
  private final AtomicReference<FeedSite> site;
  private final long subscriberId;
  private int timeoutMs = Network.BULK_TIMEOUT_MS;
  private boolean isRedundant;
  private @Nullable MessageSource stream;
  private long nextNonce;
  private @Nullable FeedClient searchClient;
  private int searchReplicaIndex;
  private long nextSearchNs;

  /** The end of the range of {@link #fetchRange}, or 0. */
  private long rangeEndSequence;

  private boolean listsSplits;

  /** Appends a gateway's filter to a request. */
  private Consumer<BulkMessage> filter = _ -> {};

  /** {@code key} is the feed's, or a keyring. A gateway's needs a {@link FilteredFeed}. */
  public FeedClient(Environment environment, TransportSettings settings, KeySource key) {
    this(
        environment,
        settings,
        key.openKeyring(Principals.FEED),
        environment.getRandom().nextLong(),
        new AtomicReference<>(FeedSite.createInitial(settings)));
  }

  private FeedClient(
      Environment environment,
      TransportSettings settings,
      Keyring keyring,
      long subscriberId,
      AtomicReference<FeedSite> site) {
    this.environment = environment;
    this.settings = settings;
    this.keyring = keyring;
    this.subscriberId = subscriberId;
    this.site = site;
    envelope = FeedEnvelope.forClient(environment, keyring, settings);
  }

  /** Returns a client for another thread, which shares the subscriber ID and the addresses. */
  public FeedClient createCopy() {
    return new FeedClient(environment, settings, keyring, subscriberId, site);
  }

  /**
   * Returns the newest address of the sequencer at {@code replicaIndex} that any answer has named.
   */
  public InetSocketAddress getAddress(int replicaIndex) {
    return getSite().sequencers().get(replicaIndex);
  }

  /**
   * Asks a sequencer of the other site whether that is the primary, and then moves there. Does
   * nothing unless this site is a standby or {@code isOutage}. Returns whether it has moved.
   */
  boolean searchPrimary(boolean isOutage) {
    FeedSite current = getSite();
    if (!current.hasOtherSite()
        || !(isOutage || current.isStandby())
        || environment.getClock().getMonotonicNs() < nextSearchNs) {
      return false;
    }
    long startNs = environment.getClock().getMonotonicNs();
    if (searchClient == null) {
      searchClient = createCopy();
      searchClient.setTimeoutMs(SEARCH_TIMEOUT_MS);
    }
    try {
      searchClient.fetchEntries(
          current.otherSequencers().get(searchReplicaIndex), Long.MAX_VALUE, /* maxWaitMs= */ 0);
    } catch (IOException _) {
      // The other site may be lost. The next search asks another of its sequencers.
    }
    searchReplicaIndex = (searchReplicaIndex + 1) % NodeId.GROUP_SIZE;
    long endNs = environment.getClock().getMonotonicNs();
    // Timeouts at a lost primary must leave a subscriber of the standby most of its time.
    nextSearchNs = endNs + Math.max(SEARCH_INTERVAL_NS, isOutage ? 0 : 10 * (endNs - startNs));
    return getSite().siteId() != current.siteId();
  }

  /**
   * Fetches entries from {@code sequence} on, and waits up to {@code maxWaitMs} for its decision.
   * If that is positive, the sequencer may continue with a stream of further answers.
   */
  public Answer fetchEntries(InetSocketAddress sequencer, long sequence, int maxWaitMs)
      throws IOException {
    envelope.followRotation(sequencer);
    Long ticket = ticketsBySequencer.remove(sequencer);
    if (ticket != null) {
      try {
        return fetchWithTicket(sequencer, sequence, maxWaitMs, ticket);
      } catch (InterruptedIOException | KeyRevokedException e) {
        throw e;
      } catch (IOException _) {
        // The sequencer may have restarted, or evicted the ticket.
      }
    }
    reloadKeys();
    sendRequest(sequencer, sequence, maxWaitMs, TicketTable.NO_TICKET);
    readResponse();
    long newTicket = new Buffer(response.getArray()).getLong(response.getOffset());
    return fetchWithTicket(sequencer, sequence, maxWaitMs, newTicket);
  }

  /**
   * Fetches the entries from {@code firstSequence} through {@code lastSequence}, or a prefix of
   * them.
   */
  public Answer fetchRange(InetSocketAddress sequencer, long firstSequence, long lastSequence)
      throws IOException {
    rangeEndSequence = lastSequence;
    try {
      return fetchEntries(sequencer, firstSequence, /* maxWaitMs= */ 0);
    } finally {
      rangeEndSequence = 0;
    }
  }

  /** Returns the splits of the first sequencer that has committed {@code sequence}. */
  public SplitList fetchSplits(long sequence) throws IOException {
    List<String> causes = new ArrayList<>();
    listsSplits = true;
    try {
      for (NodeId sequencer : NodeId.getGroup(Role.SEQUENCER)) {
        try {
          sendRequest(
              getAddress(sequencer.replicaIndex()),
              sequence,
              /* maxWaitMs= */ 0,
              TicketTable.NO_TICKET);
          readResponse();
          SplitList list = SplitList.readFrom(response);
          if (list.lastSequence() >= sequence) {
            return list;
          }
          causes.add(sequencer + ": has committed only through " + list.lastSequence());
        } catch (IOException e) {
          causes.add(sequencer + ": " + e.getMessage());
        }
      }
    } finally {
      listsSplits = false;
    }
    throw new IOException(String.join("; ", causes));
  }

  private Answer fetchWithTicket(
      InetSocketAddress sequencer, long sequence, int maxWaitMs, long ticket) throws IOException {
    sendRequest(sequencer, sequence, maxWaitMs, ticket);
    Answer answer = readAnswer();
    ticketsBySequencer.put(sequencer, ticket + 1);
    return answer;
  }

  private void sendRequest(InetSocketAddress sequencer, long sequence, int maxWaitMs, long ticket)
      throws IOException {
    closeStream();
    nextNonce = environment.getRandom().nextLong();
    BulkMessage request = new BulkMessage();
    envelope.beginMessage(request, nextNonce);
    int offset = request.claim(FetchRequestEncoder.BLOCK_LENGTH);
    new FetchRequestEncoder()
        .wrap(new Buffer(request.getArray()), offset)
        .subscriberId(subscriberId)
        .sequence(sequence)
        .maxWaitMs(maxWaitMs)
        .ticket(ticket)
        .redundant(Flags.encode(isRedundant))
        .lastSequence(rangeEndSequence)
        .listsSplits(Flags.encode(listsSplits));
    if (ticket != TicketTable.NO_TICKET) {
      filter.accept(request);
    }
    envelope.signMessage(request);
    stream = environment.getNetwork().startExchange(sequencer, request.toByteArray(), timeoutMs);
  }

  void setFilter(Consumer<BulkMessage> filter) {
    this.filter = filter;
  }

  /** Returns what follows the header of the last answer. */
  BulkMessage getBody() {
    return response;
  }

  boolean isStreaming() {
    return stream != null;
  }

  boolean hasWaitingAnswer() throws IOException {
    return stream != null && stream.isReadable();
  }

  /** Waits for the next answer of the stream. A failure ends the stream. */
  Answer readAnswer() throws IOException {
    readResponse();
    return decodeAnswer();
  }

  private void readResponse() throws IOException {
    try {
      if (!Objects.requireNonNull(stream).readMessage(response)) {
        stream = null;
      }
      if (envelope.openMessage(response) != nextNonce++) {
        throw new IOException("the response answers another request");
      }
    } catch (IOException e) {
      closeStream();
      throw e;
    }
  }

  /**
   * The next connection starts with a request for a ticket, which is short enough for any limit.
   */
  void closeStream() throws IOException {
    if (stream != null) {
      ticketsBySequencer.clear();
    }
    try (MessageSource _ = stream) {
      stream = null;
    }
  }

  private Answer decodeAnswer() {
    FetchResponseDecoder header =
        new FetchResponseDecoder()
            .wrap(
                new Buffer(response.getArray()),
                response.getOffset(),
                FetchResponseDecoder.BLOCK_LENGTH,
                FetchResponseDecoder.SCHEMA_VERSION);
    site.updateAndGet(known -> known.applyAnswer(header));
    response.trim(FetchResponseDecoder.BLOCK_LENGTH, 0);
    return new Answer(
        header.status(), header.nextSequence(), header.lastSequence(), entries.wrap(response));
  }

  /** A full sequencer drops a redundant client in favor of one that has no other sequencer. */
  void setRedundant(boolean isRedundant) {
    this.isRedundant = isRedundant;
  }

  public void setTimeoutMs(int timeoutMs) {
    this.timeoutMs = timeoutMs;
  }

  private FeedSite getSite() {
    return Objects.requireNonNull(site.get());
  }

  /** This process may have missed a rotation, which another one or an operator has stored. */
  private void reloadKeys() {
    try {
      keyring.synchronizeStore();
    } catch (IOException _) {
      // The key in memory may still be valid. If not, the request reports that.
    }
  }
}
