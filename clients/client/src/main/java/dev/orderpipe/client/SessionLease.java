package dev.orderpipe.client;

import java.util.concurrent.TimeUnit;

/**
 * Tracks whether this process may have lost its session in one partition without knowing it. An
 * older process replaces that session only after the holder timeout, so a recent status of the
 * leader rules that out.
 */
final class SessionLease {
  /** The first statuses after an expiry may have waited in the socket during a pause. */
  private static final long RENEWAL_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private final long durationNs;
  private boolean isAcquired;
  private long lastStatusNs;
  private long renewalNs;

  SessionLease(long holderTimeoutNs, long nowNs) {
    durationNs = holderTimeoutNs / 2;
    lastStatusNs = nowNs;
    renewalNs = nowNs;
  }

  /** Records that the session is open, or that its opening may be in transit. */
  void markAcquired() {
    isAcquired = true;
  }

  void recordLeaderStatus(long nowNs) {
    if (isAcquired && nowNs - lastStatusNs > durationNs) {
      renewalNs = nowNs + RENEWAL_DELAY_NS;
    }
    lastStatusNs = nowNs;
  }

  boolean isExpired(long nowNs) {
    return isAcquired && (nowNs - lastStatusNs > durationNs || lastStatusNs < renewalNs);
  }
}
