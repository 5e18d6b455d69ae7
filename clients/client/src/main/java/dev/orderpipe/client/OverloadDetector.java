package dev.orderpipe.client;

import java.time.Duration;

/**
 * Decides from a backlog's delay whether new requests are refused. All times are service times, in
 * which a failover does not count. The backlog of a failover or a burst shrinks, and may reach the
 * full delay limit. In one that keeps growing, a new request will wait longer than the oldest has,
 * so the limit falls to the share of the load that is served. See journal/overload.md.
 */
final class OverloadDetector {
  private static final int SAMPLES_PER_MAX_DELAY = 10;

  /** A stall falls into one sample, so it alone never counts as continued growth. */
  private static final int MIN_GROWING_SAMPLES = 3;

  private static final double MIN_GROWING_DELAY_FRACTION = 0.3;
  private static final double REFUSING_DELAY_FRACTION = 0.05;

  /**
   * A smaller backlog may be one datagram that waits for its coalescing delay. That can exceed the
   * shortest limit, so refusals would never end.
   */
  static final int MIN_REFUSING_SIZE = 256;

  private final long maxDelayNs;
  private long nextSampleNs;
  private int sampledSize;
  private int growingSampleCount;
  private long lastSampleNs;
  private long sampledDelayNs;

  /** The smoothed ratio of the service rate to the arrival rate, at most 1. */
  private double servedFraction = 1;

  /** The time until which the shortest limit applies. */
  private long refusingEndNs;

  OverloadDetector(Duration maxQueueDelay) {
    maxDelayNs = maxQueueDelay.toNanos();
  }

  /** Takes a backlog of {@code size} requests, whose oldest has waited for {@code delayNs}. */
  boolean checkOverload(long nowNs, long delayNs, int size) {
    if (nowNs >= nextSampleNs) {
      nextSampleNs = nowNs + maxDelayNs / SAMPLES_PER_MAX_DELAY;
      growingSampleCount = size > sampledSize ? growingSampleCount + 1 : 0;
      sampledSize = size;
      updateServedFraction(nowNs, delayNs);
    }
    if (delayNs == 0 || delayNs <= getDelayLimitNs(nowNs, size)) {
      return false;
    }
    refusingEndNs = nowNs + maxDelayNs;
    return true;
  }

  /** The delay grows by the fraction of the elapsed time whose arrivals were not served. */
  private void updateServedFraction(long nowNs, long delayNs) {
    if (nowNs > lastSampleNs) {
      double delayGrowth = (double) (delayNs - sampledDelayNs) / (nowNs - lastSampleNs);
      servedFraction = (servedFraction + Math.clamp(1 - delayGrowth, 0, 1)) / 2;
    }
    lastSampleNs = nowNs;
    sampledDelayNs = delayNs;
  }

  private long getDelayLimitNs(long nowNs, int size) {
    if (nowNs < refusingEndNs && size >= MIN_REFUSING_SIZE) {
      return (long) (maxDelayNs * REFUSING_DELAY_FRACTION);
    }
    return growingSampleCount >= MIN_GROWING_SAMPLES
        ? (long) (maxDelayNs * Math.max(servedFraction, MIN_GROWING_DELAY_FRACTION))
        : maxDelayNs;
  }
}
