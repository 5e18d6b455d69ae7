package dev.orderpipe.client;

import static dev.orderpipe.protocol.Ranges.checkAtLeast;

import java.time.Duration;
import java.util.function.Consumer;

/**
 * The limits of one gateway.
 *
 * @param requestTimeout the time from submission after which a request without a decision is
 *     unknown, or refused if it was never transmitted
 * @param queueCapacity the maximum number of requests per partition that wait for transmission
 * @param maxQueueDelay new requests are refused as overloaded while the oldest one that waits for
 *     transmission has waited longer than this. Time in which the partition answers nothing, such
 *     as a failover, does not count. A surge beyond the capacity is refused after a tenth of it.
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

  public GatewaySettings withRequestTimeout(Duration requestTimeout) {
    return copyWith(copy -> copy.requestTimeout = requestTimeout);
  }

  public GatewaySettings withQueueCapacity(int queueCapacity) {
    return copyWith(copy -> copy.queueCapacity = queueCapacity);
  }

  public GatewaySettings withMaxQueueDelay(Duration maxQueueDelay) {
    return copyWith(copy -> copy.maxQueueDelay = maxQueueDelay);
  }

  public GatewaySettings withMaxCoalescingDelay(Duration maxCoalescingDelay) {
    return copyWith(copy -> copy.maxCoalescingDelay = maxCoalescingDelay);
  }

  public GatewaySettings withTakeOver(boolean takeOver) {
    return copyWith(copy -> copy.takeOver = takeOver);
  }

  public GatewaySettings withTestClusterOnly(boolean testClusterOnly) {
    return copyWith(copy -> copy.testClusterOnly = testClusterOnly);
  }

  private GatewaySettings copyWith(Consumer<MutableCopy> change) {
    MutableCopy copy = new MutableCopy();
    change.accept(copy);
    return new GatewaySettings(
        copy.requestTimeout,
        copy.queueCapacity,
        copy.maxQueueDelay,
        copy.maxCoalescingDelay,
        copy.takeOver,
        copy.testClusterOnly);
  }

  private final class MutableCopy {
    Duration requestTimeout = requestTimeout();
    int queueCapacity = queueCapacity();
    Duration maxQueueDelay = maxQueueDelay();
    Duration maxCoalescingDelay = maxCoalescingDelay();
    boolean takeOver = takeOver();
    boolean testClusterOnly = testClusterOnly();
  }

  private static void checkDuration(String name, Duration value) {
    if (value.isNegative() || value.compareTo(MAX_DURATION) > 0) {
      throw Arguments.createError(name, "between 0 and " + MAX_DURATION.toDays() + " days", value);
    }
  }
}
