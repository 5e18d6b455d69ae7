package dev.orderpipe.control.replacement;

import dev.orderpipe.protocol.NodeId;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Finds the slots that have been silent for the replacement delay, as one member has observed it.
 */
final class SilenceTimers {
  private static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(10);
  private static final long START_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);
  private static final long NOT_SILENT = Long.MAX_VALUE;

  /** By node index. */
  private final long[] deadlinesNs = new long[NodeId.COUNT];

  private final long[] earliestAttemptsNs = new long[NodeId.COUNT];
  private final long delayNs;

  SilenceTimers(Duration delay) {
    delayNs = delay.toNanos();
    Arrays.fill(deadlinesNs, NOT_SILENT);
  }

  void recordAssessment(NodeId node, boolean silent, long nowNs) {
    int index = node.index();
    deadlinesNs[index] = silent ? Math.min(deadlinesNs[index], nowNs + delayNs) : NOT_SILENT;
  }

  boolean isDue(NodeId node, long nowNs) {
    return nowNs >= deadlinesNs[node.index()] && mayAttempt(node, nowNs);
  }

  boolean mayAttempt(NodeId node, long nowNs) {
    return nowNs >= earliestAttemptsNs[node.index()];
  }

  void recordFailure(NodeId node, long nowNs) {
    earliestAttemptsNs[node.index()] = nowNs + RETRY_DELAY_NS;
  }

  /** A short replacement delay must not expire while the new instance's process is starting. */
  void recordReplacement(NodeId node, long nowNs) {
    earliestAttemptsNs[node.index()] = nowNs + Math.max(START_TIMEOUT_NS, delayNs);
  }
}
