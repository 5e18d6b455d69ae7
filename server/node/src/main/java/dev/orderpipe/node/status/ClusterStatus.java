package dev.orderpipe.node.status;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.NodeConfig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The state of every node, and the partitions that accept no requests. */
public record ClusterStatus(List<Integer> unavailablePartitions, List<NodeSummary> nodes) {
  /** A deposed leader may still claim its view, so only the newest report counts. */
  private static final Comparator<NodeStatus> RECENCY =
      Comparator.comparingLong(NodeStatus::view)
          .thenComparing(NodeStatus::leader)
          .thenComparingLong(NodeStatus::appliedSequence);

  /** Combines the reports of those {@code nodes} that answered. */
  public static ClusterStatus combineReports(
      List<NodeConfig> nodes, Map<NodeConfig, NodeReport> reports) {
    List<Integer> unavailablePartitions = new ArrayList<>();
    List<NodeSummary> summaries = new ArrayList<>();
    Map<Integer, List<NodeConfig>> partitions =
        nodes.stream().collect(groupingBy(NodeConfig::partition, TreeMap::new, toList()));
    for (List<NodeConfig> partition : partitions.values()) {
      ClusterStatus status = combinePartition(partition, reports);
      unavailablePartitions.addAll(status.unavailablePartitions);
      summaries.addAll(status.nodes);
    }
    return new ClusterStatus(List.copyOf(unavailablePartitions), List.copyOf(summaries));
  }

  /** Returns whether every partition accepts requests. */
  public boolean isAvailable() {
    return unavailablePartitions.isEmpty();
  }

  /** Returns whether the cluster is available and every node is active. */
  public boolean isHealthy() {
    return isAvailable() && nodes.stream().allMatch(node -> node.getState() == NodeState.ACTIVE);
  }

  /** Returns the summary of the current occupant of {@code node}'s slot. */
  public NodeSummary getSummary(NodeConfig node) {
    return nodes.stream()
        .filter(summary -> summary.node().name().equals(node.name()))
        .findAny()
        .orElseThrow();
  }

  public Optional<NodeConfig> findLeader(int partition) {
    return nodes.stream()
        .filter(NodeSummary::leader)
        .map(NodeSummary::node)
        .filter(node -> node.partition() == partition)
        .findAny();
  }

  private static ClusterStatus combinePartition(
      List<NodeConfig> nodes, Map<NodeConfig, NodeReport> reports) {
    Map<NodeId, NodeStatus> statuses = new LinkedHashMap<>();
    for (NodeConfig node : nodes) {
      NodeReport report = reports.get(node);
      if (report != null) {
        statuses.put(node.id(), report.status());
      }
    }
    Optional<Map.Entry<NodeId, NodeStatus>> newest =
        statuses.entrySet().stream()
            .filter(entry -> entry.getKey().role() == Role.SEQUENCER)
            .max(Map.Entry.comparingByValue(RECENCY));
    NodeId leader =
        newest.filter(entry -> entry.getValue().leader()).map(Map.Entry::getKey).orElse(null);
    Map<NodeId, String> causes = new HashMap<>();
    newest.stream()
        .flatMap(entry -> entry.getValue().ejections().stream())
        .forEach(ejection -> causes.put(ejection.node(), ejection.cause()));

    List<NodeSummary> summaries = new ArrayList<>();
    for (NodeConfig node : nodes) {
      NodeId id = node.id();
      summaries.add(new NodeSummary(node, reports.get(node), id.equals(leader), causes.get(id)));
    }
    boolean available = newest.isPresent() && newest.get().getValue().available();
    return new ClusterStatus(
        available && hasMajorities(statuses.keySet())
            ? List.of()
            : List.of(nodes.getFirst().partition()),
        summaries);
  }

  private static boolean hasMajorities(Set<NodeId> nodes) {
    return Role.ALL.stream()
        .allMatch(
            role -> nodes.stream().filter(id -> id.role() == role).count() >= NodeId.MAJORITY);
  }
}
