package dev.orderpipe.client;

import dev.orderpipe.protocol.config.ClusterConfig;
import java.util.concurrent.TimeUnit;

/**
 * Measures the round trip, and expires, with backoff, while a partition has an unanswered request
 * and sends none. A stall is the sum of the expired intervals, so a pause of this process does not
 * count.
 */
final class RetransmissionTimer {
  private static final long MIN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(125);
  private static final long MAX_STALL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long INITIAL_ROUND_TRIP_NS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int ROUND_TRIPS_PER_INTERVAL = 3;
  private static final int SMOOTHING_DIVISOR = 8;

  /** Most rounds are one unanswered datagram; see {@link RepairSelector}. */
  static final int ROUNDS_PER_RETRY_INTERVAL = 3;

  /** Bounds the repair traffic of all sessions of one sequencer, or of one gateway. */
  private static final long MIN_INTERVAL_PER_SESSION_NS = TimeUnit.MICROSECONDS.toNanos(150);

  private final RetryBudget budget;
  private final long minIntervalNs;
  private long roundTripNs = INITIAL_ROUND_TRIP_NS;
  private long serviceTimeNs;
  private long stallNs;
  private long waitStartNs;
  private long intervalStartNs;

  RetransmissionTimer(ClusterConfig config) {
    budget =
        new RetryBudget(
            RetryBudget.computeIntervalNs(config.gatewayCount()) / ROUNDS_PER_RETRY_INTERVAL,
            /* burstSize= */ 1);
    int sessionCount = Math.max(config.gatewayCount(), config.getPartitionCount());
    minIntervalNs =
        Math.clamp(sessionCount * MIN_INTERVAL_PER_SESSION_NS, MIN_INTERVAL_NS, MAX_BACKOFF_NS);
  }

  /** Starts a wait for an answer. */
  void restart(long nowNs) {
    stallNs = 0;
    waitStartNs = nowNs;
    intervalStartNs = nowNs;
  }

  void recordReply(long transmissionNs, long nowNs) {
    // The cap keeps one failover from inflating the estimate.
    long sampleNs = Math.min(nowNs - transmissionNs, 2 * roundTripNs + INITIAL_ROUND_TRIP_NS);
    roundTripNs += (sampleNs - roundTripNs) / SMOOTHING_DIVISOR;
    serviceTimeNs += Math.clamp(nowNs - waitStartNs, 0, MAX_BACKOFF_NS);
    budget.recordReply();
    restart(nowNs);
  }

  /** Returns whether the timer has expired, and then starts the next interval. */
  boolean pollExpiry(long nowNs) {
    if (nowNs < getDeadlineNs()) {
      return false;
    }
    stallNs += getDeadlineNs() - intervalStartNs;
    budget.recordRetry(nowNs);
    intervalStartNs = nowNs;
    return true;
  }

  long getDeadlineNs() {
    return Math.max(intervalStartNs + getIntervalNs(), budget.getNextRetryNs());
  }

  long getStallNs() {
    return stallNs;
  }

  boolean isStalled() {
    return stallNs >= MAX_STALL_NS;
  }

  /** Returns the smoothed time from the transmission of a request to its confirmed reply. */
  long getRoundTripNs() {
    return roundTripNs;
  }

  /** Returns a clock that advances only while replies keep arriving. */
  long getServiceTimeNs() {
    return serviceTimeNs;
  }

  long getIntervalNs() {
    long overdueNs = Math.min(ROUND_TRIPS_PER_INTERVAL * roundTripNs, MAX_INTERVAL_NS);
    return Math.max(overdueNs, Math.clamp(stallNs / 4, minIntervalNs, MAX_BACKOFF_NS));
  }
}
