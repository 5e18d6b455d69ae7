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
import java.util.Arrays;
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

  /** The cost of a paced window. The replicas start all its reads before they continue. */
  private static final long MAX_WINDOW_COST_NS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final int MIN_WINDOW = 4;
  private static final int MAX_WINDOW = 256;

  /** The smallest window of a session with a backlog, so that its disk reads overlap. */
  private static final int MIN_BACKLOG_WINDOW = 16;

  /** The pace of cached reads, which is above a gateway's share of the peak load. */
  private static final int MAX_BACKLOG_COST_PER_REQUEST_NS = 40_000;

  private static final int MAX_COST_PER_REQUEST_NS = 1_000_000;

  private final PrefetchRequestsEncoder header = new PrefetchRequestsEncoder();
  private final ClientSession session;
  private final RequestQueue queue;
  // By order replica. The median applies.
  private final long[] confirmedNumbers = new long[NodeId.GROUP_SIZE];
  private final long[] windows = new long[NodeId.GROUP_SIZE];
  private final long[] nextSendTimesNs = new long[NodeId.GROUP_SIZE];

  private long expiryNs;

  /** The requests before this number have been sent to the order replicas. */
  private long sentNumber;

  private long timeoutNs;
  private boolean isPaced;

  PrefetchGate(ClientSession session) {
    this.session = session;
    queue = session.getQueue();
    queue.holdRequests();
    sentNumber = queue.getReleasedNumber();
    Arrays.fill(confirmedNumbers, sentNumber);
    Arrays.fill(windows, MIN_WINDOW);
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

  void recordDone(int replicaIndex, PrefetchDoneDecoder done, long nowNs) {
    long endNumber = done.endRequestNumber();
    if (done.sessionNumber() != session.getNumber()
        || endNumber > sentNumber
        || endNumber <= confirmedNumbers[replicaIndex]) {
      return;
    }
    long requestCount = Math.min(endNumber - confirmedNumbers[replicaIndex], MAX_WINDOW);
    int costNs = Math.clamp(done.costPerRequestNs(), 1, MAX_COST_PER_REQUEST_NS);
    confirmedNumbers[replicaIndex] = endNumber;
    windows[replicaIndex] =
        Math.clamp(
            MAX_WINDOW_COST_NS / costNs,
            MIN_WINDOW,
            Math.min(2 * windows[replicaIndex], MAX_WINDOW));
    if (isPaced) {
      int pacedCostNs = hasBacklog() ? Math.min(costNs, MAX_BACKLOG_COST_PER_REQUEST_NS) : costNs;
      nextSendTimesNs[replicaIndex] =
          Math.max(nextSendTimesNs[replicaIndex], nowNs - MAX_BURST_NS)
              + requestCount * pacedCostNs;
    }
  }

  /** Releases the requests that two replicas have confirmed, or that have timed out. */
  void releaseRequests(long nowNs) {
    long endNumber = nowNs >= timeoutNs ? sentNumber : getMedian(confirmedNumbers);
    if (endNumber > queue.getReleasedNumber()) {
      queue.releaseRequests(endNumber);
      timeoutNs = nowNs + TIMEOUT_NS;
    }
  }

  /** With {@code isPaced}, the cost of the confirmed reads delays the next requests. */
  void sendRequests(Transport transport, boolean isPaced, long nowNs) {
    this.isPaced = isPaced;
    while (sentNumber < getSendLimit() && nowNs >= getMedian(nextSendTimesNs)) {
      if (sentNumber == queue.getReleasedNumber()) {
        timeoutNs = nowNs + TIMEOUT_NS;
      }
      sentNumber += sendMessage(transport);
    }
  }

  long getNextDeadlineNs() {
    return Math.min(
        sentNumber < getSendLimit() ? getMedian(nextSendTimesNs) : Long.MAX_VALUE,
        sentNumber > queue.getReleasedNumber() ? timeoutNs : Long.MAX_VALUE);
  }

  /** Returns the number of the first request that cannot be sent yet. */
  private long getSendLimit() {
    long pacedWindow = Math.max(getMedian(windows), hasBacklog() ? MIN_BACKLOG_WINDOW : 0);
    long window = isPaced ? Math.min(pacedWindow, MAX_WINDOW) : MAX_WINDOW;
    return Math.min(queue.getNextRequestNumber(), queue.getReleasedNumber() + window);
  }

  /** Delaying such a queue would use up its credit, and its gateway would refuse new requests. */
  private boolean hasBacklog() {
    return queue.getNextRequestNumber() - queue.getReleasedNumber() > MAX_WINDOW;
  }

  private static long getMedian(long[] values) {
    return NodeId.getMajorityMark(values[0], values[1], values[2]);
  }

  /** Returns the number of requests in the message. */
  private int sendMessage(Transport transport) {
    Buffer records = queue.getRecords();
    int start = queue.findOffset(sentNumber);
    int length = 0;
    int count = 0;
    long maxCount = getSendLimit() - sentNumber;
    while (count < maxCount
        && length + BatchLayout.getRecordLength(records, start + length)
            <= Limits.MAX_PREFETCH_RECORD_BYTES) {
      length += BatchLayout.getRecordLength(records, start + length);
      count++;
    }
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      Outbox outbox = transport.getOutbox(NodeId.of(Role.ORDER, replicaIndex));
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
