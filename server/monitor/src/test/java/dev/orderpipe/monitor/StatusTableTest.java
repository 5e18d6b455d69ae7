package dev.orderpipe.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeReport;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.Placement;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class StatusTableTest {
  private static final List<String> DOWN_NODES = List.of("p0-reply-2", "p2-risk-1", "p2-risk-3");

  @Test
  void listsOnlyTheUnhealthyNodesOfALargeCluster() {
    List<String> lines = printStatus(250, false);

    assertThat(lines.get(0)).contains("does not accept", "2997 active, 3 down");
    assertThat(lines.get(1)).contains("249 of 250 partitions accept requests", "[2]");
    assertThat(getNodeNames(lines)).containsExactly("p2-risk-1", "p2-risk-3", "p0-reply-2");
    assertThat(lines.getLast()).contains("2997 more nodes", "--all");
  }

  @Test
  void listsEveryNodeOfASmallClusterOrOnRequest() {
    assertThat(getNodeNames(printStatus(3, false))).hasSize(36).startsWith("p2-risk-1");
    assertThat(getNodeNames(printStatus(10, true))).hasSize(120).startsWith("p2-risk-1");
  }

  @Test
  void showsTheFullestPartitionAndWarnsBeforeALimit() {
    List<String> lines =
        printStatus(
            2,
            false,
            node ->
                Map.of(
                    "order_undated_ids",
                    1000L + node.partition() * 500L,
                    "order_undated_id_capacity",
                    5000L,
                    "order_undated_ids_full_seconds",
                    node.partition() == 0 ? -1L : 590,
                    "risk_accounts",
                    80L + node.partition(),
                    "risk_max_accounts",
                    100L));

    assertThat(lines)
        .contains("In use in the fullest partition: undated IDs 1,500 of 5,000 (30%).");
    assertThat(lines)
        .filteredOn(line -> line.startsWith("Warning"))
        .satisfiesExactly(
            line -> assertThat(line).contains("funded accounts 81 of 100"),
            line -> assertThat(line).contains("undated IDs reach their limit in 10 min"));
  }

  private static NodeStatus createStatus(NodeConfig node) {
    boolean available = node.partition() != 2;
    return new NodeStatus(true, false, available, 1, 1, 0, new TreeMap<>(), List.of(), "");
  }

  private static List<String> getNodeNames(List<String> lines) {
    return lines.stream()
        .filter(line -> line.startsWith("p"))
        .map(line -> line.substring(0, line.indexOf(' ')))
        .toList();
  }

  private static List<String> printStatus(int partitionCount, boolean listAll) {
    return printStatus(partitionCount, listAll, _ -> Map.of());
  }

  private static List<String> printStatus(
      int partitionCount, boolean listAll, Function<NodeConfig, Map<String, Long>> metrics) {
    var partitions = Placement.placeNodes(List.of("127.0.0.1"), 9100, partitionCount);
    List<NodeConfig> nodes = ClusterConfig.createDefault(1, 1, 1, partitions).getNodes();

    Map<NodeConfig, NodeReport> reports = new HashMap<>();
    nodes.stream()
        .filter(node -> !DOWN_NODES.contains(node.name()))
        .forEach(
            node ->
                reports.put(
                    node,
                    new NodeReport(1, createStatus(node), new TreeMap<>(metrics.apply(node)))));
    StringWriter text = new StringWriter();
    StatusTable.printStatus(
        ClusterStatus.combineReports(nodes, reports),
        Instant.EPOCH,
        listAll,
        new PrintWriter(text));
    return text.toString().lines().toList();
  }
}
