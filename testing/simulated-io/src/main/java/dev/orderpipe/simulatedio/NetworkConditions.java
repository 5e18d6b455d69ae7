package dev.orderpipe.simulatedio;

import java.time.Duration;

/**
 * How every link treats datagrams. A link is FIFO, except that reordered datagrams and duplicates
 * get an additional delay of up to {@code maxReorderDelayNs}.
 */
public record NetworkConditions(
    long minLatencyNs,
    long maxLatencyNs,
    double lossProbability,
    double duplicationProbability,
    double reorderProbability,
    long maxReorderDelayNs) {

  public static final NetworkConditions RELIABLE =
      new NetworkConditions(20_000, 100_000, 0, 0, 0, 1_000_000);

  public NetworkConditions withLatency(Duration min, Duration max) {
    return new NetworkConditions(
        min.toNanos(),
        max.toNanos(),
        lossProbability,
        duplicationProbability,
        reorderProbability,
        maxReorderDelayNs);
  }

  public NetworkConditions withLoss(double probability) {
    return new NetworkConditions(
        minLatencyNs,
        maxLatencyNs,
        probability,
        duplicationProbability,
        reorderProbability,
        maxReorderDelayNs);
  }

  public NetworkConditions withDuplication(double probability) {
    return new NetworkConditions(
        minLatencyNs,
        maxLatencyNs,
        lossProbability,
        probability,
        reorderProbability,
        maxReorderDelayNs);
  }

  public NetworkConditions withReordering(double probability, Duration maxDelay) {
    return new NetworkConditions(
        minLatencyNs,
        maxLatencyNs,
        lossProbability,
        duplicationProbability,
        probability,
        maxDelay.toNanos());
  }
}
