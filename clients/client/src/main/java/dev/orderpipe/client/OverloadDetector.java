package dev.orderpipe.client;

import java.time.Duration;

/**
 * Decides from a backlog's delay whether new requests are refused. All times are service times, in
 * which a failover does not count. The backlog of a failover or a burst shrinks, and may reach the
 * full delay limit. One that keeps growing gets a shorter limit, so that it drains soon after the
 * overload ends. See journal/overload.md.
 */
final class OverloadDetector {
  private static final int SAMPLES_PER_MAX_DELAY = 10;

  /** A stall falls into one sample, so it alone never counts as continued growth. */
  private static final int MIN_GROWING_SAMPLES = 3;

  private static final double GROWING_DELAY_FRACTION = 0.3;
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
    }
    if (delayNs == 0 || delayNs <= getDelayLimitNs(nowNs, size)) {
      return false;
    }
    refusingEndNs = nowNs + maxDelayNs;
    return true;
  }

  private long getDelayLimitNs(long nowNs, int size) {
    if (nowNs < refusingEndNs && size >= MIN_REFUSING_SIZE) {
      return (long) (maxDelayNs * REFUSING_DELAY_FRACTION);
    }
    return growingSampleCount >= MIN_GROWING_SAMPLES
        ? (long) (maxDelayNs * GROWING_DELAY_FRACTION)
        : maxDelayNs;
  }
}
