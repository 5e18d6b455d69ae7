package dev.orderpipe.chaos;

import dev.orderpipe.workload.latency.LatencyReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What P5 and P6 promise about the requests of a scenario. */
enum TimeBound {
  /** The limit is that of the independent check. */
  NO_PAUSE(100),
  FAILOVER(1000),

  /** Requests may wait or be refused. */
  OUTAGE(Long.MAX_VALUE);

  /** The figure for the time from the loss of a majority to the first refusal. */
  static final String REFUSAL_FIGURE = "refusal_ms";

  private final long maxDelayMillis;

  TimeBound(long maxDelayMillis) {
    this.maxDelayMillis = maxDelayMillis;
  }

  List<String> listViolations(LatencyReport latency, Map<String, Long> figures) {
    List<String> violations = new ArrayList<>();
    long delayMillis = Math.ceilDiv(latency.decidedLatency().maxMicros(), 1000);
    if (delayMillis > maxDelayMillis) {
      violations.add(
          "a request took %d ms, and the limit is %d ms".formatted(delayMillis, maxDelayMillis));
    }
    long undecidedCount = latency.getRefusedCount() + latency.getUnansweredCount();
    if (this != OUTAGE && undecidedCount > 0) {
      violations.add(undecidedCount + " requests got no decision");
    }
    long refusalMillis = figures.getOrDefault(REFUSAL_FIGURE, 0L);
    if (refusalMillis > FAILOVER.maxDelayMillis) {
      violations.add(
          "the first refusal took %d ms, and the limit is %d ms"
              .formatted(refusalMillis, FAILOVER.maxDelayMillis));
    }
    return violations;
  }
}
