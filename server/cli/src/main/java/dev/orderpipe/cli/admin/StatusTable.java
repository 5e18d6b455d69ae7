package dev.orderpipe.cli.admin;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeReport;
import dev.orderpipe.node.status.NodeState;
import dev.orderpipe.node.status.NodeSummary;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.NodeStatus;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Prints a cluster's status as text: a summary, and then the nodes, unhealthy ones first. */
final class StatusTable {
  /** A cluster with more nodes lists only the unhealthy ones, and at most this many. */
  private static final int MAX_DEFAULT_ROWS = 60;

  private StatusTable() {}

  static void printStatus(ClusterStatus status, PrintWriter output) {
    printStatus(status, /* listAll= */ false, output);
  }

  static void printStatus(ClusterStatus status, boolean listAll, PrintWriter output) {
    printSummary(status, output);
    List<NodeSummary> nodes = selectNodes(status, listAll);
    if (!nodes.isEmpty()) {
      List<List<String>> rows = new ArrayList<>();
      rows.add(List.of("NODE", "STATE", "ADDRESS", "PID", "APPLIED", "DETAIL"));
      nodes.forEach(node -> rows.add(createRow(node)));
      printRows(rows, output);
    }
    int omittedCount = status.nodes().size() - nodes.size();
    if (omittedCount > 0) {
      output.println("List " + omittedCount + " more nodes with --all.");
    }
    nodes.forEach(node -> printMetrics(node, output));
  }

  private static void printSummary(ClusterStatus status, PrintWriter output) {
    output.printf(
        "The cluster %s requests. Nodes: %s.%n",
        status.isAvailable() ? "accepts" : "does not accept", formatStateCounts(status));
    int partitionCount = status.nodes().size() / NodeId.COUNT;
    List<Integer> unavailable = status.unavailablePartitions();
    if (!unavailable.isEmpty() && unavailable.size() < partitionCount) {
      output.printf(
          "%s of %s partitions accept requests; unavailable: %s.%n",
          partitionCount - unavailable.size(), partitionCount, unavailable);
    }
    output.println();
  }

  private static List<NodeSummary> selectNodes(ClusterStatus status, boolean listAll) {
    boolean isComplete = listAll || status.nodes().size() <= MAX_DEFAULT_ROWS;
    return status.nodes().stream()
        .filter(node -> isComplete || !isActive(node))
        .sorted(
            Comparator.comparing(StatusTable::isActive)
                .thenComparing(
                    node -> !status.unavailablePartitions().contains(node.node().partition())))
        .limit(isComplete ? Long.MAX_VALUE : MAX_DEFAULT_ROWS)
        .toList();
  }

  private static boolean isActive(NodeSummary node) {
    return node.getState() == NodeState.ACTIVE;
  }

  /** Returns text such as "11 active, 1 down". */
  static String formatStateCounts(ClusterStatus status) {
    Map<NodeState, Long> counts =
        status.nodes().stream()
            .collect(groupingBy(NodeSummary::getState, TreeMap::new, counting()));
    return counts.entrySet().stream()
        .map(entry -> entry.getValue() + " " + entry.getKey())
        .collect(joining(", "));
  }

  private static List<String> createRow(NodeSummary summary) {
    NodeReport report = summary.report();
    return List.of(
        summary.node().name(),
        summary.getState().toString(),
        summary.node().formatAddress(),
        report == null ? "-" : Long.toString(report.pid()),
        report == null ? "-" : Long.toString(report.status().appliedSequence()),
        formatDetail(summary));
  }

  private static String formatDetail(NodeSummary summary) {
    StringJoiner detail = new StringJoiner("; ");
    if (summary.leader()) {
      detail.add("leader of view " + summary.findStatus().orElseThrow().view());
    }
    if (summary.ejectionCause() != null) {
      detail.add("ejected for " + summary.ejectionCause());
    }
    summary
        .findStatus()
        .map(NodeStatus::detail)
        .filter(text -> !text.isEmpty())
        .ifPresent(detail::add);
    return detail.toString();
  }

  private static void printRows(List<List<String>> rows, PrintWriter output) {
    String format =
        IntStream.range(0, rows.getFirst().size())
            .map(column -> rows.stream().mapToInt(row -> row.get(column).length()).max().orElse(1))
            .mapToObj(width -> "%-" + width + "s")
            .collect(joining("  "));
    rows.forEach(row -> output.println(format.formatted(row.toArray()).stripTrailing()));
  }

  private static void printMetrics(NodeSummary summary, PrintWriter output) {
    NodeReport report = summary.report();
    if (report != null) {
      String node = summary.node().name();
      report.metrics().forEach((name, value) -> output.println(node + " " + name + " " + value));
    }
  }
}
