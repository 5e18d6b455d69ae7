package dev.orderpipe.monitor;

import dev.orderpipe.node.status.NodeSummary;
import dev.orderpipe.node.status.PartitionStatus;
import dev.orderpipe.node.status.ServiceState;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One partition at one poll, with its traffic since the previous poll. */
record PartitionView(
    int partition,
    ServiceState state,
    boolean available,
    String description,
    ReplyTraffic traffic,
    @Nullable TradingView trading,
    List<NodeView> nodes) {
  static PartitionView of(
      PartitionStatus status,
      List<NodeSummary> previous,
      List<NodeSummary> current,
      Duration interval) {
    return new PartitionView(
        status.partition(),
        status.state(),
        status.state().isAvailable(),
        status.describeState(),
        ReplyTraffic.between(previous, current, interval),
        TradingView.of(current),
        current.stream().map(node -> NodeView.of(node, current)).toList());
  }
}
