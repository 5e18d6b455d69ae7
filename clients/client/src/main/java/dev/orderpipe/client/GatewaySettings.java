package dev.orderpipe.client;

import static dev.orderpipe.protocol.Ranges.checkAtLeast;

import java.time.Duration;

/**
 * The limits of one gateway.
 *
 * @param requestTimeout the time from submission after which a request without a decision is
 *     unknown, or refused if it was never transmitted
 * @param queueCapacity the maximum number of requests per partition that wait for transmission
 * @param maxQueueDelay new requests are refused as overloaded while the oldest one that waits for
 *     transmission has waited longer than this. Time in which the partition answers nothing, such
 *     as a failover, does not count. While the queue keeps growing 30% of it applies, and while the
 *     refusals continue 5%.
 * @param maxCoalescingDelay the longest that a request waits to share a datagram with later ones.
 *     It waits only while earlier requests are unanswered.
 * @param takeOver whether connecting fences a running process that holds the gateway ID. Otherwise
 *     it fails with {@link SessionRefusedException}.
 * @param testClusterOnly whether connecting fails in that way unless the log records a test cluster
 */
public record GatewaySettings(
    Duration requestTimeout,
    int queueCapacity,
    Duration maxQueueDelay,
    Duration maxCoalescingDelay,
    boolean takeOver,
    boolean testClusterOnly) {
  private static final Duration MAX_DURATION = Duration.ofDays(365);

  public static final GatewaySettings DEFAULT =
      new GatewaySettings(
          Duration.ofSeconds(30), 500_000, Duration.ofSeconds(1), Duration.ofMillis(100));

  public GatewaySettings {
    checkDuration("requestTimeout", requestTimeout);
    checkDuration("maxQueueDelay", maxQueueDelay);
    checkDuration("maxCoalescingDelay", maxCoalescingDelay);
    checkAtLeast("queueCapacity", queueCapacity, 1);
  }

  /** Creates settings that take the gateway ID over, in any cluster. */
  public GatewaySettings(
      Duration requestTimeout,
      int queueCapacity,
      Duration maxQueueDelay,
      Duration maxCoalescingDelay) {
    this(
        requestTimeout,
        queueCapacity,
        maxQueueDelay,
        maxCoalescingDelay,
        /* takeOver= */ true,
        /* testClusterOnly= */ false);
  }

  public GatewaySettings withTakeOver(boolean takeOver) {
    return new GatewaySettings(
        requestTimeout,
        queueCapacity,
        maxQueueDelay,
        maxCoalescingDelay,
        takeOver,
        testClusterOnly);
  }

  public GatewaySettings withTestClusterOnly(boolean testClusterOnly) {
    return new GatewaySettings(
        requestTimeout,
        queueCapacity,
        maxQueueDelay,
        maxCoalescingDelay,
        takeOver,
        testClusterOnly);
  }

  public GatewaySettings withRequestTimeout(Duration requestTimeout) {
    return new GatewaySettings(
        requestTimeout,
        queueCapacity,
        maxQueueDelay,
        maxCoalescingDelay,
        takeOver,
        testClusterOnly);
  }

  public GatewaySettings withQueueCapacity(int queueCapacity) {
    return new GatewaySettings(
        requestTimeout,
        queueCapacity,
        maxQueueDelay,
        maxCoalescingDelay,
        takeOver,
        testClusterOnly);
  }

  public GatewaySettings withMaxQueueDelay(Duration maxQueueDelay) {
    return new GatewaySettings(
        requestTimeout,
        queueCapacity,
        maxQueueDelay,
        maxCoalescingDelay,
        takeOver,
        testClusterOnly);
  }

  public GatewaySettings withMaxCoalescingDelay(Duration maxCoalescingDelay) {
    return new GatewaySettings(
        requestTimeout,
        queueCapacity,
        maxQueueDelay,
        maxCoalescingDelay,
        takeOver,
        testClusterOnly);
  }

  private static void checkDuration(String name, Duration value) {
    if (value.isNegative() || value.compareTo(MAX_DURATION) > 0) {
      throw Arguments.createError(name, "between 0 and " + MAX_DURATION.toDays() + " days", value);
    }
  }
}
