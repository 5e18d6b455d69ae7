package dev.orderpipe.client;

import java.util.concurrent.TimeUnit;

/**
 * A token bucket for one kind of a session's retries. When a partition is slow, all of its gateways
 * retry at once, and many gateways would keep a small machine saturated. See
 * journal/one-core-failover.md.
 */
final class RetryBudget {
  /** The backoff of the {@link RetransmissionTimer} suffices for this many. */
  private static final int UNLIMITED_GATEWAY_COUNT = 20;

  private static final long INTERVAL_PER_GATEWAY_NS = TimeUnit.MILLISECONDS.toNanos(3);
  private static final long MAX_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(240);
  private static final int REPLIES_PER_RETRY = 16;

  private final long intervalNs;
  private final int burstSize;
  private long fullNs;

  RetryBudget(long intervalNs, int burstSize) {
    this.intervalNs = intervalNs;
    this.burstSize = burstSize;
  }

  /** Returns the sustained interval of retries that nodes answer, or 0 if there is no limit. */
  static long computeIntervalNs(int gatewayCount) {
    return Math.clamp(
        (gatewayCount - UNLIMITED_GATEWAY_COUNT) * INTERVAL_PER_GATEWAY_NS, 0, MAX_INTERVAL_NS);
  }

  void recordRetry(long nowNs) {
    fullNs = Math.max(fullNs, nowNs) + intervalNs;
  }

  boolean tryRecordRetry(long nowNs) {
    if (nowNs < getNextRetryNs()) {
      return false;
    }
    recordRetry(nowNs);
    return true;
  }

  /** A busy session loses more datagrams, and its retries are a small part of its traffic. */
  void recordReply() {
    fullNs = Math.max(0, fullNs - intervalNs / REPLIES_PER_RETRY);
  }

  long getNextRetryNs() {
    return fullNs - (burstSize - 1) * intervalNs;
  }
}
