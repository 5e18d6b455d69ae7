package dev.orderpipe.monitor;

import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeReport;
import dev.orderpipe.node.status.NodeSummary;
import dev.orderpipe.protocol.config.NodeConfig;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One partition at one poll, with its traffic since the previous poll. */
record PartitionView(int partition, boolean available, ReplyTraffic traffic, List<NodeView> nodes) {
  static PartitionView of(
      List<NodeSummary> previous, List<NodeSummary> current, Duration interval) {
    Map<NodeConfig, NodeReport> reports = new HashMap<>();
    for (NodeSummary node : current) {
      if (node.report() != null) {
        reports.put(node.node(), node.report());
      }
    }
    List<NodeConfig> configs = current.stream().map(NodeSummary::node).toList();
    return new PartitionView(
        configs.getFirst().partition(),
        ClusterStatus.combineReports(configs, reports).isAvailable(),
        ReplyTraffic.between(previous, current, interval),
        current.stream().map(node -> NodeView.of(node, current)).toList());
  }
}
