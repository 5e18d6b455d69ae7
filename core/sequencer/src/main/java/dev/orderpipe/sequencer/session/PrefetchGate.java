package dev.orderpipe.sequencer.session;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.control.PrefetchDoneDecoder;
import dev.orderpipe.protocol.control.PrefetchRequestsEncoder;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Transport;
import java.util.concurrent.TimeUnit;

/**
 * Holds one session's queued requests until two order replicas have done their file reads, so that
 * no stamped request waits for those.
 */
final class PrefetchGate {
  /** The gate closes for this long after each report of an order replica. */
  private static final long HOLD_NS = TimeUnit.SECONDS.toNanos(2);

  /** Requests pass without a confirmation after this long, because messages can be lost. */
  private static final long TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A leader that runs late makes up for this much of the paced time. */
  private static final long MAX_BURST_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final int MAX_UNCONFIRMED_REQUESTS = 256;
  private static final int MAX_COST_PER_REQUEST_NS = 1_000_000;

  private final PrefetchRequestsEncoder header = new PrefetchRequestsEncoder();
  private final long[] confirmedNumbers = new long[NodeId.GROUP_SIZE];
  private final ClientSession session;
  private final RequestQueue queue;
  private long expiryNs;

  /** The requests before this number have been sent to the order replicas. */
  private long sentNumber;

  private long timeoutNs;
  private long nextSendNs;

  /** The highest cost among the confirmations that end at {@link #costEndNumber}, or later ones. */
  private int costPerRequestNs;

  private long costEndNumber;

  PrefetchGate(ClientSession session) {
    this.session = session;
    queue = session.getQueue();
    queue.holdRequests();
    sentNumber = queue.getReleasedNumber();
  }

  RequestQueue getQueue() {
    return queue;
  }

  void extendHold(long nowNs) {
    expiryNs = nowNs + HOLD_NS;
  }

  boolean isExpired(long nowNs) {
    return nowNs >= expiryNs;
  }

  void recordDone(int slot, PrefetchDoneDecoder done) {
    long endNumber = done.endRequestNumber();
    if (done.sessionNumber() != session.getNumber()
        || endNumber > sentNumber
        || endNumber <= confirmedNumbers[slot]) {
      return;
    }
    confirmedNumbers[slot] = endNumber;
    int costNs = Math.clamp(done.costPerRequestNs(), 0, MAX_COST_PER_REQUEST_NS);
    // A replica that answers late has waited for its disk, so its cost replaces a lower one.
    costPerRequestNs = endNumber > costEndNumber ? costNs : Math.max(costPerRequestNs, costNs);
    costEndNumber = Math.max(costEndNumber, endNumber);
  }

  /** Releases the requests that two replicas have confirmed, or that have timed out. */
  void releaseRequests(long nowNs) {
    long lowerOfTwo = Math.min(confirmedNumbers[0], confirmedNumbers[1]);
    long median =
        Math.clamp(
            confirmedNumbers[2], lowerOfTwo, Math.max(confirmedNumbers[0], confirmedNumbers[1]));
    long endNumber = nowNs >= timeoutNs ? sentNumber : median;
    if (endNumber > queue.getReleasedNumber()) {
      queue.releaseRequests(endNumber);
      timeoutNs = nowNs + TIMEOUT_NS;
    }
  }

  /** With {@code isPaced}, each request delays the next by the cost of the recent ones' reads. */
  void sendRequests(Transport transport, boolean isPaced, long nowNs) {
    while (canSend() && nowNs >= nextSendNs) {
      if (sentNumber == queue.getReleasedNumber()) {
        timeoutNs = nowNs + TIMEOUT_NS;
      }
      long requestCount = sendMessage(transport);
      sentNumber += requestCount;
      nextSendNs =
          Math.max(nextSendNs, nowNs - MAX_BURST_NS)
              + (isPaced ? requestCount * costPerRequestNs : 0);
    }
  }

  long getNextDeadlineNs() {
    return Math.min(
        canSend() ? nextSendNs : Long.MAX_VALUE,
        sentNumber > queue.getReleasedNumber() ? timeoutNs : Long.MAX_VALUE);
  }

  private boolean canSend() {
    return sentNumber < queue.getNextRequestNumber()
        && sentNumber - queue.getReleasedNumber() < MAX_UNCONFIRMED_REQUESTS;
  }

  /** Returns the number of requests in the message. */
  private int sendMessage(Transport transport) {
    Buffer records = queue.getRecords();
    int start = queue.findOffset(sentNumber);
    int length = 0;
    int count = 0;
    while (sentNumber + count < queue.getNextRequestNumber()
        && length + BatchLayout.getRecordLength(records, start + length)
            <= Limits.MAX_PREFETCH_RECORD_BYTES) {
      length += BatchLayout.getRecordLength(records, start + length);
      count++;
    }
    for (int slot = 0; slot < NodeId.GROUP_SIZE; slot++) {
      Outbox outbox = transport.getOutbox(NodeId.of(Role.ORDER, slot));
      header
          .wrap(
              outbox.getBuffer(),
              outbox.claim(
                  MessageType.PREFETCH_REQUESTS, PrefetchRequestsEncoder.BLOCK_LENGTH + length))
          .sessionId(session.getId())
          .sessionNumber(session.getNumber())
          .firstRequestNumber(sentNumber);
      outbox.getBuffer().putBytes(header.limit(), records, start, length);
    }
    return count;
  }
}
