package dev.orderpipe.node.status;

import dev.orderpipe.io.LongCycle;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.config.TuningConfig;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;

/** A node's answer to a status request. {@code metrics} has at least its {@link SummaryMetrics}. */
public record NodeReport(
    long pid, NodeStatus status, SortedMap<String, Long> metrics, Set<LongCycle> longCycles) {
  public NodeReport(long pid, NodeStatus status, SortedMap<String, Long> metrics) {
    this(pid, status, metrics, Set.of());
  }

  public String getProfileName() {
    return Stream.of(TuningConfig.ProfileName.values())
        .filter(name -> getMetric(SummaryMetrics.getProfileMetric(name)) != 0)
        .map(Object::toString)
        .findAny()
        .orElse("-");
  }

  public int getActiveVersion() {
    return (int) getMetric(SummaryMetrics.ACTIVE_VERSION);
  }

  /** Returns the newest version that the node's build supports. */
  public int getMaxVersion() {
    return (int) getMetric(SummaryMetrics.MAX_VERSION);
  }

  /** Returns 0 for a metric that the node did not report. */
  public long getMetric(String name) {
    return metrics.getOrDefault(name, 0L);
  }
}
