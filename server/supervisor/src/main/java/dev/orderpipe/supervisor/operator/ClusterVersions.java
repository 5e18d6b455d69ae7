package dev.orderpipe.supervisor.operator;

import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeReport;
import dev.orderpipe.node.status.NodeSummary;
import java.util.ArrayList;
import java.util.List;

/**
 * The versions of a cluster in which every node answers.
 *
 * @param activeVersion the lowest that a node runs
 * @param newestVersion the newest that all nodes support
 * @param limitingNodes the nodes that keep {@code newestVersion} below another node's newest
 */
public record ClusterVersions(int activeVersion, int newestVersion, List<String> limitingNodes) {
  /** Fails if a node does not answer, because its build is then unknown. */
  public static ClusterVersions fromStatus(ClusterStatus status) throws OperatorException {
    List<NodeReport> reports = new ArrayList<>();
    for (NodeSummary node : status.nodes()) {
      if (node.report() == null) {
        throw new OperatorException(
            node.node().name() + " does not answer, so the versions that it supports are unknown");
      }
      reports.add(node.report());
    }
    int activeVersion = reports.stream().mapToInt(NodeReport::getActiveVersion).min().orElseThrow();
    var maxVersions = reports.stream().mapToInt(NodeReport::getMaxVersion).summaryStatistics();
    List<String> limitingNodes = new ArrayList<>();
    for (int index = 0; index < reports.size(); index++) {
      int maxVersion = reports.get(index).getMaxVersion();
      if (maxVersion == maxVersions.getMin() && maxVersion < maxVersions.getMax()) {
        limitingNodes.add(status.nodes().get(index).node().name());
      }
    }
    return new ClusterVersions(activeVersion, maxVersions.getMin(), limitingNodes);
  }
}
