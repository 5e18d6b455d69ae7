package dev.orderpipe.supervisor.process;

import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeReport;
import dev.orderpipe.node.status.NodeState;
import dev.orderpipe.node.status.NodeSummary;
import dev.orderpipe.node.status.SummaryMetrics;
import dev.orderpipe.protocol.config.NodeConfig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Selects the nodes that a {@link RollingRestart} stops together, and when that is safe. */
final class RestartPlan {
  private RestartPlan() {}

  /**
   * Returns one of {@code remainingNodes} for each group that has any. A node that is not active
   * comes first, because its peers must not stop, and a leader last, so that it hands over once.
   */
  static List<NodeConfig> selectRound(List<NodeConfig> remainingNodes, ClusterStatus status) {
    List<NodeConfig> candidates = new ArrayList<>(remainingNodes);
    candidates.sort(
        Comparator.comparing(
            status::getSummary,
            Comparator.comparing(RestartPlan::isActive).thenComparing(NodeSummary::leader)));
    List<NodeConfig> round = new ArrayList<>();
    for (NodeConfig node : candidates) {
      if (round.stream().noneMatch(selected -> isSameGroup(selected, node))) {
        round.add(node);
      }
    }
    return round;
  }

  /** Describes a peer without which a group would lack a majority that is ready for traffic. */
  static Optional<String> findObstacle(List<NodeConfig> round, ClusterStatus status) {
    return streamPeers(round, status)
        .flatMap(peer -> describeInactive(peer).or(() -> describeCold(peer)).stream())
        .findFirst();
  }

  /** Describes a peer that another command is about to restart. */
  static Optional<String> findCompetitor(List<NodeConfig> round, ClusterStatus status) {
    return streamPeers(round, status)
        .filter(peer -> hasFlag(peer, SummaryMetrics.RESTART_ANNOUNCED))
        .map(peer -> peer.node().name() + " is about to restart")
        .findFirst();
  }

  static Optional<String> describeInactive(NodeSummary node) {
    return isActive(node)
        ? Optional.empty()
        : Optional.of(node.node().name() + " is " + node.getState());
  }

  /** Every request would wait for such a node, whose code is not compiled yet. */
  private static Optional<String> describeCold(NodeSummary node) {
    return hasFlag(node, SummaryMetrics.COLD)
        ? Optional.of(node.node().name() + " is not warm yet")
        : Optional.empty();
  }

  private static boolean hasFlag(NodeSummary node, String metric) {
    NodeReport report = node.report();
    return report != null && report.getMetric(metric) != 0;
  }

  private static Stream<NodeSummary> streamPeers(List<NodeConfig> round, ClusterStatus status) {
    return round.stream()
        .flatMap(
            node ->
                status.nodes().stream()
                    .filter(
                        peer ->
                            isSameGroup(peer.node(), node) && !peer.node().id().equals(node.id())));
  }

  private static boolean isActive(NodeSummary node) {
    return node.getState() == NodeState.ACTIVE;
  }

  private static boolean isSameGroup(NodeConfig first, NodeConfig second) {
    return first.partition() == second.partition() && first.id().role() == second.id().role();
  }
}
