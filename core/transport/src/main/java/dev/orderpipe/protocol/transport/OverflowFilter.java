package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.DatagramSocket;

/**
 * Subtracts the datagrams that the full receive buffer dropped from the detected losses. They show
 * a short pause of the receiver or a small buffer, not a faulty path.
 */
final class OverflowFilter {
  private static final long SAMPLE_INTERVAL_NS = 100_000_000;

  /** A stream reveals a loss only with its later datagrams, which may be heartbeats. */
  private static final long RETENTION_NS = 300_000_000;

  private final DatagramSocket socket;
  private int overflowCount;
  private int unmatchedCount;
  private long sampleTimeNs;
  private long expiryNs;
  private boolean hasBacklog;

  OverflowFilter(DatagramSocket socket) {
    this.socket = socket;
  }

  /** The gap of an overflow lies behind the whole backlog, so nothing expires while one remains. */
  void setBacklog(boolean hasBacklog) {
    this.hasBacklog = hasBacklog;
  }

  /** Takes the losses that one datagram revealed, and returns those that no overflow explains. */
  int subtractOverflows(int lossCount, long nowNs) {
    if (lossCount == 0 && nowNs - sampleTimeNs < SAMPLE_INTERVAL_NS) {
      return 0;
    }
    sampleSocket(nowNs);
    int explainedCount = Math.min(lossCount, unmatchedCount);
    unmatchedCount -= explainedCount;
    return lossCount - explainedCount;
  }

  private void sampleSocket(long nowNs) {
    sampleTimeNs = nowNs;
    if (hasBacklog) {
      expiryNs = nowNs + RETENTION_NS;
    } else if (nowNs >= expiryNs) {
      unmatchedCount = 0;
    }
    int newCount = socket.getOverflowCount() - overflowCount;
    if (newCount > 0) {
      overflowCount += newCount;
      unmatchedCount = Math.clamp((long) unmatchedCount + newCount, 0, Integer.MAX_VALUE);
      expiryNs = nowNs + RETENTION_NS;
    }
  }
}
