package dev.orderpipe.node.status;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import dev.orderpipe.protocol.config.NodeConfig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The state of every partition and node. */
public record ClusterStatus(List<PartitionStatus> partitions, List<NodeSummary> nodes) {
  /** Combines the reports of those {@code nodes} that answered. */
  public static ClusterStatus combineReports(
      List<NodeConfig> nodes, Map<NodeConfig, NodeReport> reports) {
    List<PartitionReports> partitions =
        nodes.stream()
            .collect(groupingBy(NodeConfig::partition, TreeMap::new, toList()))
            .values()
            .stream()
            .map(partition -> new PartitionReports(partition, reports))
            .toList();
    return new ClusterStatus(
        partitions.stream().map(PartitionReports::summarizePartition).toList(),
        partitions.stream().flatMap(partition -> partition.summarizeNodes().stream()).toList());
  }

  /** Returns the first of the partitions in the most severe state. */
  public PartitionStatus getWorstPartition() {
    return partitions.stream().min(Comparator.comparing(PartitionStatus::state)).orElseThrow();
  }

  public ServiceState getState() {
    return getWorstPartition().state();
  }

  /** Returns one sentence without a period. */
  public String describeState() {
    PartitionStatus worst = getWorstPartition();
    boolean isUniform =
        partitions.stream().allMatch(partition -> partition.state() == worst.state());
    return (isUniform ? "The cluster" : "Partition " + worst.partition())
        + " "
        + worst.describeState();
  }

  /** Lists more than one day if the partitions differ. */
  public String describeTradingDays() {
    return partitions.stream()
        .map(PartitionStatus::describeTradingDay)
        .distinct()
        .collect(joining(", "));
  }

  /** With several partitions, each warning names its own. */
  public List<String> listWarnings() {
    List<String> warnings = new ArrayList<>();
    for (PartitionStatus partition : partitions) {
      String prefix = partitions.size() == 1 ? "" : "partition " + partition.partition() + ": ";
      partition.warnings().forEach(warning -> warnings.add(prefix + warning));
    }
    return warnings;
  }

  /** Returns whether every partition is known to decide every request. */
  public boolean isAvailable() {
    return getState().isAvailable();
  }

  /** Returns whether the cluster is available and every node is active. */
  public boolean isHealthy() {
    return isAvailable() && areAllNodesActive();
  }

  public boolean areAllNodesActive() {
    return nodes.stream().allMatch(node -> node.getState() == NodeState.ACTIVE);
  }

  /** Returns the summary of the current instance of {@code node}'s slot. */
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
}
