package dev.orderpipe.supervisor.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeReport;
import dev.orderpipe.node.status.SummaryMetrics;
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

class RestartPlanTest {
  private final List<NodeConfig> nodes =
      ClusterConfig.createDefault(1, 1, 1, Placement.placeNodes(List.of("127.0.0.1"), 9100, 1))
          .getNodes();
  private final Map<NodeConfig, NodeReport> reports = new HashMap<>();

  @BeforeEach
  void reportAllNodes() {
    for (NodeConfig node : nodes) {
      boolean isLeader = node.name().equals("sequencer-1");
      NodeStatus status =
          new NodeStatus(true, isLeader, true, 1, 1, 0, new TreeMap<>(), List.of(), "");
      reports.put(node, new NodeReport(1, status, new TreeMap<>()));
    }
  }

  @Test
  void startsWithAStoppedNodeAndNotWithTheLeader() {
    reports.remove(getNode("risk-3"));

    List<NodeConfig> round = RestartPlan.selectRound(nodes, getStatus());

    assertThat(round)
        .map(NodeConfig::name)
        .containsExactlyInAnyOrder("sequencer-2", "order-1", "risk-3", "reply-1");
    assertThat(RestartPlan.findObstacle(round, getStatus())).isEmpty();
  }

  @Test
  void waitsForAPeerThatIsStoppedOrColdOrAboutToRestart() {
    reports.remove(getNode("risk-3"));
    reports.get(getNode("order-2")).metrics().put(SummaryMetrics.RESTART_ANNOUNCED, 1L);
    reports.get(getNode("reply-2")).metrics().put(SummaryMetrics.COLD, 1L);

    assertThat(RestartPlan.findObstacle(List.of(getNode("risk-1")), getStatus()))
        .contains("risk-3 is down");
    assertThat(RestartPlan.findObstacle(List.of(getNode("reply-1")), getStatus()))
        .contains("reply-2 is not warm yet");
    assertThat(RestartPlan.findCompetitor(List.of(getNode("order-1")), getStatus()))
        .contains("order-2 is about to restart");
    assertThat(RestartPlan.findCompetitor(List.of(getNode("order-2")), getStatus())).isEmpty();
  }

  private NodeConfig getNode(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findAny().orElseThrow();
  }

  private ClusterStatus getStatus() {
    return ClusterStatus.combineReports(nodes, reports);
  }
}
