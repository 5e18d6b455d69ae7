package dev.orderpipe.client;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.control.RequestsEncoder;
import dev.orderpipe.protocol.control.SessionStatusDecoder;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Transmits requests within the leader's credit, with go-back-N retransmission. While requests are
 * unanswered it sends a few datagrams per round trip, so batches grow as the cluster gets busier.
 */
final class RequestSender {
  private static final int MAX_DATAGRAMS_PER_ROUND_TRIP = 8;

  /** From all gateways. More would saturate a small leader; see journal/fleet.md. */
  private static final int LEADER_DATAGRAMS_PER_ROUND_TRIP = 128;

  private static final int MAX_MESSAGES_PER_CYCLE = 32;
  private static final long MAX_RETRANSMISSION_TIMEOUT_NS = 200_000_000;

  /** A gap that retransmissions do not close for this long suggests a path with a small MTU. */
  private static final long BLACK_HOLE_TIMEOUT_NS = 100_000_000;

  private static final long SMALL_DATAGRAM_DURATION_NS = 5_000_000_000L;
  private static final int SMALL_PAYLOAD_BYTES =
      Limits.getMaxPayloadBytes(Limits.MIN_DATAGRAM_BYTES);

  /** A leader that cannot receive even this gets no report of a replica, and gives up its view. */
  private static final int MIN_PAYLOAD_BYTES = 240;

  private static final long MIN_PAYLOAD_TIMEOUT_NS = 150_000_000;

  /** A slower leader may report one gap for that long, and more datagrams would slow it further. */
  private static final long MIN_PAYLOAD_ROUND_TRIP_LIMIT_NS = 25_000_000;

  private final RequestsEncoder header = new RequestsEncoder();
  private final Backlog backlog;
  private final RequestWindow window;
  private final RetransmissionTimer progress;

  private final int maxPayloadBytes;
  private final int maxDatagramsPerRoundTrip;
  private final long maxCoalescingDelayNs;
  private final AtomicLong retransmissionCount;

  // The credit and the acknowledgement hold only in creditView.
  private long creditView = -1;
  private long creditLimit;
  private long acknowledgedNumber;

  private long lastSendNs;

  private long lastRetransmittedNumber = -1;
  private long lastRetransmissionNs;
  private long retransmissionTimeoutNs;
  private long firstRetransmissionNs;
  private long smallDatagramsEndNs = Long.MIN_VALUE;
  private long minDatagramsEndNs = Long.MIN_VALUE;

  RequestSender(
      GatewayContext context, Backlog backlog, RequestWindow window, RetransmissionTimer progress) {
    this.backlog = backlog;
    this.window = window;
    this.progress = progress;
    ClusterConfig config = context.access().config();
    maxPayloadBytes = Limits.getMaxPayloadBytes(config.datagramBytes());
    maxDatagramsPerRoundTrip =
        Math.clamp(
            LEADER_DATAGRAMS_PER_ROUND_TRIP / config.gatewayCount(),
            1,
            MAX_DATAGRAMS_PER_ROUND_TRIP);

    maxCoalescingDelayNs = context.settings().maxCoalescingDelay().toNanos();
    retransmissionCount =
        context.environment().getMetrics().register("client_retransmissions_total");
  }

  /** Takes a leader's status of the open session. */
  void applyStatus(SessionStatusDecoder status, long nowNs) {
    if (status.view() < creditView) {
      return;
    }
    boolean isNewView = status.view() > creditView;
    creditView = status.view();
    creditLimit = Math.max(isNewView ? 0 : creditLimit, status.requestLimit());
    acknowledgedNumber = Math.max(isNewView ? 0 : acknowledgedNumber, status.nextRequestNumber());
    // Every datagram that was in transit behind a lost one can report the same gap. So can a
    // slow leader, for longer than the round trip.
    boolean isRepeated = !isNewView && acknowledgedNumber == lastRetransmittedNumber;
    boolean isNewGap =
        status.gap() != 0
            && (!isRepeated || nowNs - lastRetransmissionNs > retransmissionTimeoutNs);
    if ((isNewView || isNewGap) && acknowledgedNumber < getNextNumber()) {
      if (!isRepeated) {
        firstRetransmissionNs = nowNs;
      } else if (nowNs - firstRetransmissionNs >= MIN_PAYLOAD_TIMEOUT_NS
          && nowNs < smallDatagramsEndNs
          && progress.getRoundTripNs() < MIN_PAYLOAD_ROUND_TRIP_LIMIT_NS) {
        minDatagramsEndNs = smallDatagramsEndNs;
      } else if (nowNs - firstRetransmissionNs >= BLACK_HOLE_TIMEOUT_NS) {
        if (nowNs >= smallDatagramsEndNs) {
          retransmissionTimeoutNs = progress.getRoundTripNs();
        }
        smallDatagramsEndNs = nowNs + SMALL_DATAGRAM_DURATION_NS;
      }
      window.startRetransmission();
      lastRetransmittedNumber = acknowledgedNumber;
      lastRetransmissionNs = nowNs;
      retransmissionTimeoutNs =
          Math.min(
              isRepeated ? 2 * retransmissionTimeoutNs : progress.getRoundTripNs(),
              MAX_RETRANSMISSION_TIMEOUT_NS);
      retransmissionCount.incrementAndGet();
    }
    window.cancelRetransmissionsBefore(acknowledgedNumber);
  }

  /**
   * Sends a message without requests, to which the leader reports a gap if the last ones were lost.
   * It queues behind them, so a leader that is only slow causes no retransmission.
   */
  void sendTailProbe(SessionAttempt session, Outbox outbox) {
    claimMessage(session, outbox, getNextNumber(), 0);
  }

  long getLastSendNs() {
    return lastSendNs;
  }

  long getNextDeadlineNs() {
    if (!hasSendableBatch()) {
      return Long.MAX_VALUE;
    }
    if (window.isEmpty()
        || window.peekRetransmission() != null
        || backlog.getRecordBytes() >= maxPayloadBytes) {
      return 0;
    }
    return lastSendNs + getCoalescingDelayNs();
  }

  /** The oldest request's age shows a slow leader long before the smoothed round trip does. */
  private long getCoalescingDelayNs() {
    long roundTripNs = progress.getRoundTripNs();
    long ageNs = lastSendNs - window.getOldestTransmissionNs();
    long delayNs = Math.max(roundTripNs, ageNs) / maxDatagramsPerRoundTrip;
    return Math.min(delayNs, maxCoalescingDelayNs);
  }

  /**
   * Returns whether any were due. Before the coalescing delay has ended, a partial datagram stays
   * queued behind full ones.
   */
  boolean sendDueRequests(SessionAttempt session, Outbox outbox, long nowNs) {
    if (nowNs < getNextDeadlineNs()) {
      return false;
    }
    sendRequests(session, outbox, /* skipsDelay= */ window.isEmpty(), nowNs);
    return true;
  }

  void sendAllRequests(SessionAttempt session, Outbox outbox, long nowNs) {
    if (hasSendableBatch()) {
      sendRequests(session, outbox, /* skipsDelay= */ true, nowNs);
    }
  }

  private void sendRequests(SessionAttempt session, Outbox outbox, boolean skipsDelay, long nowNs) {
    for (int messageCount = 0;
        messageCount < MAX_MESSAGES_PER_CYCLE
            && hasSendableBatch()
            && (skipsDelay || nowNs >= getNextDeadlineNs() || hasCapacityForNextBatch(outbox));
        messageCount++) {
      sendMessage(session, outbox, nowNs);
    }
    lastSendNs = nowNs;
  }

  /** A backlog of short batches would otherwise leave in one datagram per batch. */
  private boolean hasCapacityForNextBatch(Outbox outbox) {
    return RequestsEncoder.BLOCK_LENGTH + backlog.getOldest().getRecordBytes()
        <= outbox.getRemainingLength();
  }

  private void sendMessage(SessionAttempt session, Outbox outbox, long nowNs) {
    RequestBatch batch = window.peekRetransmission();
    if (batch == null) {
      batch = window.addBatch(backlog.removeForTransmission(), nowNs);
    } else {
      window.cancelRetransmissionsBefore(batch.getEndNumber());
    }
    if (nowNs < smallDatagramsEndNs) {
      sendSmallDatagrams(
          session,
          outbox,
          batch,
          nowNs < minDatagramsEndNs ? MIN_PAYLOAD_BYTES : SMALL_PAYLOAD_BYTES);
    } else {
      int offset = claimMessage(session, outbox, batch.getStartNumber(), batch.getRecordBytes());
      outbox.getBuffer().putBytes(offset, batch.getRecords(), 0, batch.getRecordBytes());
    }
  }

  private void sendSmallDatagrams(
      SessionAttempt session, Outbox outbox, RequestBatch batch, int payloadBytes) {
    Buffer records = batch.getRecords();
    outbox.flush();
    long number = batch.getStartNumber();
    for (int start = 0, end = 0; start < batch.getRecordBytes(); start = end) {
      long firstNumber = number;
      while (number < batch.getEndNumber()
          && (end == start
              || end + BatchLayout.getRecordLength(records, end) - start <= payloadBytes)) {
        end += BatchLayout.getRecordLength(records, end);
        number++;
      }
      int offset = claimMessage(session, outbox, firstNumber, end - start);
      outbox.getBuffer().putBytes(offset, records, start, end - start);
      outbox.flush();
    }
  }

  /** Encodes the fields of a message, and returns the offset of its records. */
  private int claimMessage(
      SessionAttempt session, Outbox outbox, long firstNumber, int recordBytes) {
    int offset = outbox.claim(MessageType.REQUESTS, RequestsEncoder.BLOCK_LENGTH + recordBytes);
    return header
        .wrap(outbox.getBuffer(), offset)
        .sessionId(session.getId())
        .sessionNumber(session.getNumber())
        .firstRequestNumber(firstNumber)
        .oldestUnanswered(window.getStartNumber())
        .limit();
  }

  private long getNextNumber() {
    RequestBatch batch = window.peekRetransmission();
    return batch == null ? window.getEndNumber() : batch.getStartNumber();
  }

  private boolean hasSendableBatch() {

    RequestBatch batch = window.peekRetransmission();
    if (batch != null) {
      return batch.getEndNumber() <= creditLimit;
    }
    long limit = Math.min(creditLimit, window.getStartNumber() + window.getLimit());
    return !backlog.isEmpty()
        && !backlog.isInHandover()
        && window.getEndNumber() + backlog.getOldest().size() <= limit;
  }
}
