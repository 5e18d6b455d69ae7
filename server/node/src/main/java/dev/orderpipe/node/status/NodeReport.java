package dev.orderpipe.node.status;

import dev.orderpipe.io.LongCycle;
import dev.orderpipe.protocol.NodeStatus;
import java.util.Set;
import java.util.SortedMap;

/** A node's answer to a status request. {@code metrics} has at least its {@link SummaryMetrics}. */
public record NodeReport(
    long pid, NodeStatus status, SortedMap<String, Long> metrics, Set<LongCycle> longCycles) {
  public NodeReport(long pid, NodeStatus status, SortedMap<String, Long> metrics) {
    this(pid, status, metrics, Set.of());
  }

  /** Returns 0 for a metric that the node did not report. */
  public long getMetric(String name) {
    return metrics.getOrDefault(name, 0L);
  }
}
