package dev.orderpipe.node.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
  private static final List<NodeConfig> NODES =
      ClusterConfig.createDefault(1, 1, 1, Placement.placeNodes(List.of("127.0.0.1"), 9100, 2))
          .getNodes();

  private final Map<NodeConfig, NodeReport> reports = new HashMap<>();

  @BeforeEach
  void reportAllNodes() {
    NODES.forEach(node -> putReport(node, 1, node.id().index() == 0));
  }

  @Test
  void ignoresTheClaimsOfADeposedLeader() {
    putReport(NODES.get(0), 1, true, new NodeStatus.Ejection(NODES.get(4).id(), "lag"));
    putReport(NODES.get(1), 2, true, new NodeStatus.Ejection(NODES.get(0).id(), "silence"));
    ClusterStatus status = combineReports();
    assertThat(status.nodes())
        .filteredOn(NodeSummary::leader)
        .extracting(summary -> summary.node().name())
        .containsExactly("p0-sequencer-2", "p1-sequencer-1");
    assertThat(status.getSummary(NODES.get(0)).getState()).isEqualTo(NodeState.EJECTED);
    assertThat(status.getSummary(NODES.get(4)).getState()).isEqualTo(NodeState.ACTIVE);
  }

  @Test
  void isAvailableOnlyWithAMajorityOfEveryGroupOfEveryPartition() {
    assertThat(combineReports().isHealthy()).isTrue();
    reports.remove(NODES.get(22));
    assertThat(combineReports().isHealthy()).isFalse();
    assertThat(combineReports().isAvailable()).isTrue();
    reports.remove(NODES.get(23));
    assertThat(combineReports().isAvailable()).isFalse();
  }

  @Test
  void listsEveryNodeWhenNoneAnswers() {
    reports.clear();
    assertThat(combineReports().nodes())
        .extracting(NodeSummary::getState)
        .hasSize(24)
        .containsOnly(NodeState.DOWN);
  }

  private ClusterStatus combineReports() {
    return ClusterStatus.combineReports(NODES, reports);
  }

  private void putReport(
      NodeConfig node, long view, boolean leader, NodeStatus.Ejection... ejections) {
    NodeStatus status =
        new NodeStatus(true, leader, true, view, 1, 0, new TreeMap<>(), List.of(ejections), "");
    reports.put(node, new NodeReport(1, status, new TreeMap<>()));
  }
}
