package dev.orderpipe.node;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.config.ClusterConfig;

/** Pairs the nodes of a pipeline that runs on 8 to 11 cores. See journal/core-pinning.md. */
public final class SharedCores {
  private SharedCores() {}

  public static boolean isApplicable(ClusterConfig cluster, double nodesPerCore) {
    return !Boolean.getBoolean("orderpipe.unpinned")
        && cluster.isSingleMachine()
        && cluster.getPartitionCount() == 1
        && nodesPerCore > 1
        && nodesPerCore <= 1.5;
  }

  /** Consecutive stages get different cores, so that they work on a burst in parallel. */
  public static int getCoreIndex(NodeId node) {
    return switch (node.role()) {
      case ORDER, REPLY -> node.slot();
      case SEQUENCER, RISK -> NodeId.GROUP_SIZE + node.slot();
    };
  }
}
