package dev.orderpipe.workload.load;

import dev.orderpipe.workload.generator.ArrivalSchedule;
import dev.orderpipe.workload.generator.Phase;
import dev.orderpipe.workload.generator.Traffic;
import dev.orderpipe.workload.history.History;
import dev.orderpipe.workload.send.GatewayGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * What a run sends, and when.
 *
 * @param seed determines every request. A cluster needs a new seed for each run.
 * @param warmUpSeconds sent first, at the first positive rate, and checked but not measured
 * @param timeout a request that is not decided within it counts as unanswered
 * @param tick the minimum time for which a sender blocks. The wait counts as latency.
 * @param sharesSockets whether the gateways of one sender thread share their datagrams
 */
public record LoadPlan(
    long seed,
    Traffic traffic,
    int warmUpSeconds,
    List<Phase> phases,
    Duration timeout,
    Duration tick,
    boolean sharesSockets) {
  public static final int DEFAULT_TIMEOUT_SECONDS = 30;

  /** Sending pauses once a request has been unanswered for about this long. */
  private static final int HISTORY_SECONDS = 20;

  private static final int MIN_HISTORY_LIMIT = 1 << 20;
  private static final int MAX_HISTORY_LIMIT = 1 << 26;

  /** Per second. A checker that runs during a faster load takes cores that the senders need. */
  private static final int MAX_CONCURRENT_CHECK_RATE = 1_000_000;

  /** Replaces {@link #MAX_HISTORY_LIMIT} above that rate. It is the most that one array holds. */
  private static final int MAX_FAST_HISTORY_LIMIT = 1 << 29;

  public LoadPlan {
    phases = List.copyOf(phases);
    if (countRequests(0, phases) == 0
        || warmUpSeconds < 0
        || !timeout.isPositive()
        || !tick.isPositive()) {
      throw new IllegalArgumentException(
          "a run needs requests, warmUpSeconds >= 0, timeout > 0 and tick > 0, but has %s, %d, %s and %s"
              .formatted(phases, warmUpSeconds, timeout, tick));
    }
  }

  /** Creates a plan with a constant rate, the default timeout and tick, and separate sockets. */
  public static LoadPlan of(long seed, Traffic traffic, int warmUpSeconds, Phase phase) {
    return new LoadPlan(
        seed,
        traffic,
        warmUpSeconds,
        List.of(phase),
        Duration.ofSeconds(DEFAULT_TIMEOUT_SECONDS),
        GatewayGroup.DEFAULT_TICK,
        /* sharesSockets= */ false);
  }

  public LoadPlan withSharedSockets(boolean shared) {
    return new LoadPlan(seed, traffic, warmUpSeconds, phases, timeout, tick, shared);
  }

  public int getPeakRate() {
    return phases.stream().mapToInt(Phase::rate).max().orElseThrow();
  }

  public ArrivalSchedule createSchedule() {
    return new ArrivalSchedule(seed, prependWarmUp(warmUpSeconds, phases), traffic.bursts());
  }

  public static long countRequests(int warmUpSeconds, List<Phase> phases) {
    return prependWarmUp(warmUpSeconds, phases).stream().mapToLong(Phase::getRequestCount).sum();
  }

  /**
   * Returns a history of the whole run if that takes at most half of the heap, and otherwise of a
   * window.
   */
  public History createHistory() {
    return new History(
        createSchedule().getRequestCount(), selectHistoryWindow(Runtime.getRuntime().maxMemory()));
  }

  int selectHistoryWindow(long maxHeapBytes) {
    long requestCount = createSchedule().getRequestCount();
    // The capacity is rounded up to a power of two.
    int limit =
        Math.clamp(
            maxHeapBytes / 4 / History.BYTES_PER_ANSWER,
            MIN_HISTORY_LIMIT,
            getPeakRate() > MAX_CONCURRENT_CHECK_RATE ? MAX_FAST_HISTORY_LIMIT : MAX_HISTORY_LIMIT);
    return (int)
        (requestCount <= limit
            ? requestCount
            : Math.min((long) getPeakRate() * HISTORY_SECONDS, limit));
  }

  private static List<Phase> prependWarmUp(int warmUpSeconds, List<Phase> phases) {
    List<Phase> allPhases = new ArrayList<>(phases);
    if (warmUpSeconds > 0) {
      int firstRate =
          phases.stream().mapToInt(Phase::rate).filter(rate -> rate > 0).findFirst().orElse(0);
      allPhases.addFirst(new Phase(firstRate, warmUpSeconds));
    }
    return allPhases;
  }
}
