package dev.orderpipe.sequencer.session;

import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.control.SessionStatusEncoder;
import java.util.concurrent.TimeUnit;

/** What the leader knows about an open session beyond its replicated state. */
final class ClientSession {
  /** Frees the session ID of an operator command that crashed. Gateway sessions never expire. */
  private static final long OPERATOR_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);

  /** All messages in flight after a lost one show the same gap. It is reported only this often. */
  private static final long GAP_REPORT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A rotation waits 20 s for old keys, so a gateway that has crashed only delays it. */
  private static final long MAX_SILENCE_NS = TimeUnit.SECONDS.toNanos(12);

  static final long UNKNOWN_AGE = Long.MAX_VALUE;

  private final long number;
  private final RequestQueue queue;
  private final ClientRoute route = new ClientRoute();
  private final byte[] holderHost;
  private final int holderPort;
  private final long initialAgeNs;
  private final long creationNs;
  private long lastMessageNs;
  private int messageCount;
  private long announcedLimit;
  private long reportedGapNumber;
  private long nextGapReportNs;

  /** {@code ageNs} is the time since the session was opened, or {@link #UNKNOWN_AGE}. */
  ClientSession(long number, RequestQueue queue, ClientRoute route, long ageNs, long nowNs) {
    initialAgeNs = ageNs;
    creationNs = nowNs;
    this.number = number;
    this.queue = queue;
    this.route.copyFrom(route);
    holderHost = Addresses.encode(route.getAddress());
    holderPort = route.getAddress().getPort();
    lastMessageNs = nowNs;
    announcedLimit = queue.getRequestLimit();
  }

  void recordMessage(long nowNs) {
    lastMessageNs = nowNs;
    messageCount++;
  }

  /** Sets the fields from which another process concludes whether the holder still runs. */
  void encodeHolder(SessionStatusEncoder status, long nowNs) {
    status
        .holderMessageCount(messageCount)
        .holderAgeNanos(
            initialAgeNs == UNKNOWN_AGE ? UNKNOWN_AGE : initialAgeNs + (nowNs - creationNs))
        .putHolderHost(holderHost, 0, Addresses.LENGTH)
        .holderPort(holderPort);
  }

  boolean mayBeRunning(long nowNs) {
    return nowNs - lastMessageNs < MAX_SILENCE_NS;
  }

  boolean isExpired(long nowNs) {
    return nowNs - lastMessageNs >= OPERATOR_TIMEOUT_NS;
  }

  /** Returns true once each time the request limit has advanced by half of the credit. */
  boolean tryAnnounceCredit() {
    if (2 * (queue.getRequestLimit() - announcedLimit) < queue.getCredit()) {
      return false;
    }
    announcedLimit = queue.getRequestLimit();
    return true;
  }

  /** Returns true unless the current gap was reported recently. */
  boolean tryReportGap(long nowNs) {
    if (queue.getNextRequestNumber() == reportedGapNumber && nowNs < nextGapReportNs) {
      return false;
    }
    reportedGapNumber = queue.getNextRequestNumber();
    nextGapReportNs = nowNs + GAP_REPORT_INTERVAL_NS;
    return true;
  }

  int getId() {
    return queue.getSessionId();
  }

  long getNumber() {
    return number;
  }

  RequestQueue getQueue() {
    return queue;
  }

  /** Returns the route of the session's latest requests, which an unsolicited status takes. */
  ClientRoute getRoute() {
    return route;
  }
}
