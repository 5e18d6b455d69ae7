package dev.orderpipe.monitor;

import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeState;
import dev.orderpipe.node.status.NodeSummary;
import dev.orderpipe.node.status.PartitionStatus;
import dev.orderpipe.node.status.ServiceState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Formats a poll for Prometheus. Nodes already name their metrics and buckets in its syntax. */
final class PrometheusText {
  private static final String PREFIX = "orderpipe_";
  private static final Pattern HISTOGRAM_SUFFIX =
      Pattern.compile("(?<=_microseconds)_(bucket|sum|count)$");

  /** The format requires the samples of one family to be adjacent. */
  private final Map<String, StringBuilder> families = new TreeMap<>();

  private PrometheusText() {}

  static String formatMetrics(ClusterStatus status, List<PartitionView> partitions) {
    PrometheusText text = new PrometheusText();
    status.partitions().forEach(text::addPartition);
    for (NodeSummary node : status.nodes()) {
      text.addNode(
          node, partitions.get(node.node().partition()).nodes().get(node.node().id().index()));
    }
    return String.join("", text.families.values());
  }

  /** Returns the gauge that tells how long ago the other values were polled. */
  static String formatAge(Duration age) {
    String name = PREFIX + "monitor_data_age_seconds";
    return "# TYPE " + name + " gauge\n" + name + " " + age.toMillis() / 1000.0 + "\n";
  }

  /** Omits the values that the monitor does not know. */
  private void addPartition(PartitionStatus partition) {
    String labels = "partition=\"" + partition.partition() + "\"";
    for (ServiceState state : ServiceState.values()) {
      addFlag("partition_state", labels + ",state=\"" + state + "\"", state == partition.state());
    }
    if (partition.state() != ServiceState.UNKNOWN) {
      addFlag("partition_available", labels, partition.state().isAvailable());
    }
    if (partition.tradingDay() != 0) {
      addSample("partition_trading_day", labels, partition.tradingDay());
    }
  }

  private void addNode(NodeSummary node, NodeView view) {
    String labels =
        "partition=\"%s\",role=\"%s\",node=\"%s\""
            .formatted(node.node().partition(), view.role(), view.name());
    for (NodeState state : NodeState.values()) {
      addFlag("node_state", labels + ",state=\"" + state + "\"", state == view.state());
    }
    if (node.report() != null) {
      addFlag("node_leader", labels, view.leader());
      addFlag("node_digest_differs", labels, view.digest() == NodeView.Digest.DIFFERS);
      addSample("node_lag_records", labels, view.lag());
      node.report().metrics().forEach((name, value) -> addSample(name, labels, value));
    }
  }

  private void addFlag(String name, String labels, boolean value) {
    addSample(name, labels, value ? 1 : 0);
  }

  /** {@code series} is a name, optionally followed by its own labels in braces. */
  private void addSample(String series, String labels, long value) {
    int braceIndex = series.indexOf('{');
    String name = PREFIX + (braceIndex < 0 ? series : series.substring(0, braceIndex));
    String closingLabels = braceIndex < 0 ? "}" : "," + series.substring(braceIndex + 1);
    String family = HISTOGRAM_SUFFIX.matcher(name).replaceFirst("");
    families
        .computeIfAbsent(
            family, _ -> new StringBuilder("# TYPE " + family + " " + getType(family, name) + "\n"))
        .append(name + "{" + labels + closingLabels + " " + value + "\n");
  }

  private static String getType(String family, String name) {
    if (!family.equals(name)) {
      return "histogram";
    }
    return name.endsWith("_total") ? "counter" : "gauge";
  }
}
