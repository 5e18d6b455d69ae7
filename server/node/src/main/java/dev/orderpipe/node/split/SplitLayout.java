package dev.orderpipe.node.split;

import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.partition.SplitPlan;
import java.util.List;

/**
 * What one machine knows of the partitions of its site.
 *
 * @param config has the committed splits
 * @param pending the split whose child runs before its commit, or {@link SplitPlan#NONE}
 */
public record SplitLayout(ClusterConfig config, SplitPlan pending) {
  /** Returns the configuration of the nodes and supervisors, which includes a pending child. */
  public ClusterConfig getNodeConfig() {
    return pending.exists() && pending.child() == config.getPartitionCount()
        ? config.withPendingChild(pending)
        : config;
  }

  /** Returns the nodes of the child of {@code pending}. */
  public List<NodeConfig> listPendingNodes() {
    return getNodeConfig().getNodes().stream()
        .filter(node -> node.partition() == config.getPartitionCount())
        .toList();
  }
}
