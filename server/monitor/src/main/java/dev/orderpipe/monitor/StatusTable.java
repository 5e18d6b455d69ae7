package dev.orderpipe.monitor;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import dev.orderpipe.node.status.AuditCoverage;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.LimitUsage;
import dev.orderpipe.node.status.NodeReport;
import dev.orderpipe.node.status.NodeState;
import dev.orderpipe.node.status.NodeSummary;
import dev.orderpipe.node.status.PartitionStatus;
import dev.orderpipe.node.status.ServiceState;
import dev.orderpipe.protocol.NodeStatus;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Prints a cluster's status as text: a summary, and then the nodes, unhealthy ones first. */
public final class StatusTable {
  /** A cluster with more nodes lists only the unhealthy ones, and at most this many. */
  private static final int MAX_DEFAULT_ROWS = 60;

  private StatusTable() {}

  /** {@code time} is the start of the query. */
  public static void printStatus(
      ClusterStatus status, Instant time, boolean listAll, PrintWriter output) {
    printSummary(status, time, output);
    List<NodeSummary> nodes = selectNodes(status, listAll);
    if (!nodes.isEmpty()) {
      List<List<String>> rows = new ArrayList<>();
      rows.add(List.of("NODE", "STATE", "ADDRESS", "PID", "PROFILE", "APPLIED", "DETAIL"));
      nodes.forEach(node -> rows.add(createRow(node)));
      printRows(rows, output);
    }
    int omittedCount = status.nodes().size() - nodes.size();
    if (omittedCount > 0) {
      output.println("List " + omittedCount + " more nodes with --all.");
    }
  }

  public static void printMetrics(ClusterStatus status, PrintWriter output) {
    status.nodes().forEach(node -> printNodeMetrics(node, output));
  }

  private static void printSummary(ClusterStatus status, Instant time, PrintWriter output) {
    output.printf("%s. Nodes: %s.%n", status.describeState(), formatStateCounts(status));
    int partitionCount = status.partitions().size();
    Map<ServiceState, List<Integer>> partitionsByState =
        status.partitions().stream()
            .collect(
                groupingBy(
                    PartitionStatus::state,
                    TreeMap::new,
                    Collectors.mapping(PartitionStatus::partition, Collectors.toList())));
    if (partitionsByState.size() > 1) {
      int acceptingCount = partitionsByState.getOrDefault(ServiceState.ACCEPTING, List.of()).size();
      partitionsByState.remove(ServiceState.ACCEPTING);
      output.printf("%s of %s partitions accept requests", acceptingCount, partitionCount);
      partitionsByState.forEach((state, numbers) -> output.printf("; %s: %s", state, numbers));
      output.println(".");
    }
    status.listWarnings().stream()
        .limit(MAX_DEFAULT_ROWS)
        .forEach(warning -> output.println("Warning: " + warning + "."));
    status.partitions().stream()
        .map(PartitionStatus::audit)
        .filter(Objects::nonNull)
        .map(AuditCoverage::start)
        .max(Instant::compareTo)
        .ifPresent(
            start -> output.println("The audit record covers the period since " + start + "."));
    printLimits(status, output);
    output.printf(
        "Trading day %s. Queried at %s.%n%n",
        status.describeTradingDays(), time.truncatedTo(ChronoUnit.MILLIS));
  }

  /** Prints each of the two limits that traffic fills, for the partition that is nearest to it. */
  private static void printLimits(ClusterStatus status, PrintWriter output) {
    String text =
        Stream.of(LimitUsage.Limit.UNDATED_IDS, LimitUsage.Limit.OPEN_ORDERS)
            .flatMap(
                limit ->
                    status.partitions().stream()
                        .flatMap(partition -> partition.limits().stream())
                        .filter(usage -> usage.limit() == limit)
                        .max(Comparator.comparingDouble(LimitUsage::getPercent))
                        .stream())
            .map(LimitUsage::describeUsage)
            .collect(joining("; "));
    if (!text.isEmpty()) {
      output.printf(
          "In use%s: %s.%n",
          status.partitions().size() > 1 ? " in the fullest partition" : "", text);
    }
  }

  private static List<NodeSummary> selectNodes(ClusterStatus status, boolean listAll) {
    boolean isComplete = listAll || status.nodes().size() <= MAX_DEFAULT_ROWS;
    return status.nodes().stream()
        .filter(node -> isComplete || !isActive(node))
        .sorted(
            Comparator.comparing(StatusTable::isActive)
                .thenComparing(node -> status.partitions().get(node.node().partition()).state()))
        .limit(isComplete ? Long.MAX_VALUE : MAX_DEFAULT_ROWS)
        .toList();
  }

  private static boolean isActive(NodeSummary node) {
    return node.getState() == NodeState.ACTIVE;
  }

  /** Returns text such as "11 active, 1 down". */
  public static String formatStateCounts(ClusterStatus status) {
    Map<NodeState, Long> counts =
        status.nodes().stream()
            .collect(groupingBy(NodeSummary::getState, TreeMap::new, counting()));
    return counts.entrySet().stream()
        .map(entry -> entry.getValue() + " " + describeState(entry.getKey(), status))
        .collect(joining(", "));
  }

  private static String describeState(NodeState state, ClusterStatus status) {
    return state == NodeState.DOWN && status.getState() == ServiceState.UNKNOWN
        ? "not answering"
        : state.toString();
  }

  private static List<String> createRow(NodeSummary summary) {
    NodeReport report = summary.report();
    return List.of(
        summary.node().name(),
        summary.getState().toString(),
        summary.node().formatAddress(),
        report == null ? "-" : Long.toString(report.pid()),
        report == null ? "-" : report.getProfileName(),
        report == null ? "-" : Long.toString(report.status().appliedSequence()),
        formatDetail(summary));
  }

  private static String formatDetail(NodeSummary summary) {
    StringJoiner detail = new StringJoiner("; ");
    if (summary.leader()) {
      detail.add("leader of view " + summary.findStatus().orElseThrow().view());
    }
    if (summary.isWarmingUp()) {
      detail.add("warming up");
    }
    NodeReport report = summary.report();
    if (report != null && report.getMaxVersion() > report.getActiveVersion()) {
      detail.add(
          "runs version %d, supports %d"
              .formatted(report.getActiveVersion(), report.getMaxVersion()));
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

  private static void printNodeMetrics(NodeSummary summary, PrintWriter output) {
    NodeReport report = summary.report();
    if (report != null) {
      String node = summary.node().name();
      report.metrics().forEach((name, value) -> output.println(node + " " + name + " " + value));
    }
  }
}
