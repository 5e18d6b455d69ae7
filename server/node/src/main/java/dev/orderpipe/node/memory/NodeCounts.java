package dev.orderpipe.node.memory;

import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The numbers of nodes on one machine. All loopback hosts are one machine.
 *
 * @param stageGroups the stages, of all partitions, that have a replica there
 */
record NodeCounts(
    long nodes, long sequencers, long orderReplicas, long riskReplicas, long stageGroups) {
  static NodeCounts countCurrentNodes(
      ClusterConfig cluster, InetAddress host, Set<String> addedNodeNames) {
    return countNodes(
        cluster, node -> isOnMachine(node.address(), host) || addedNodeNames.contains(node.name()));
  }

  /**
   * Counts the nodes of {@code cluster.toml}, or those of a full spare. No moved slot changes it.
   */
  static NodeCounts countPlannedNodes(ClusterConfig cluster, InetAddress host) {
    NodeCounts initial =
        countNodes(cluster, node -> isOnMachine(getInitialAddress(cluster, node), host));
    if (initial.nodes() > 0) {
      return initial;
    }

    int chainCount = Math.ceilDiv(cluster.replacement().maxNodesPerSpare(), Role.ALL.size());
    return countNodes(
        cluster, node -> node.partition() < chainCount && node.id().replicaIndex() == 0);
  }

  private static NodeCounts countNodes(ClusterConfig cluster, Predicate<NodeConfig> isIncluded) {
    List<NodeConfig> nodes = cluster.getNodes().stream().filter(isIncluded).toList();

    return new NodeCounts(
        nodes.size(),
        countRole(nodes, Role.SEQUENCER),
        countRole(nodes, Role.ORDER),
        countRole(nodes, Role.RISK),
        nodes.stream()
            .filter(node -> node.id().role() != Role.SEQUENCER)
            .map(node -> Map.entry(node.partition(), node.id().role()))
            .distinct()
            .count());
  }

  private static long countRole(List<NodeConfig> nodes, Role role) {
    return nodes.stream().filter(node -> node.id().role() == role).count();
  }

  private static InetSocketAddress getInitialAddress(ClusterConfig cluster, NodeConfig node) {
    return cluster.partitions().get(node.partition()).nodeAddresses().get(node.id().index());
  }

  private static boolean isOnMachine(InetSocketAddress address, InetAddress host) {
    return address.getAddress().equals(host)
        || (host.isLoopbackAddress() && address.getAddress().isLoopbackAddress());
  }
}
