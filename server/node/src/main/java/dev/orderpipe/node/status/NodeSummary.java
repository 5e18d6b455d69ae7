package dev.orderpipe.node.status;

import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.config.NodeConfig;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A node's own report, combined with what its partition has decided about it.
 *
 * @param report null if the node did not answer
 * @param ejectionCause null unless the node is ejected; it may also be down or recovering
 * @param awaitsVerification whether its stage depends on files that this replica has not verified
 */
public record NodeSummary(
    NodeConfig node,
    @Nullable NodeReport report,
    boolean leader,
    @Nullable String ejectionCause,
    boolean awaitsVerification) {
  public NodeState getState() {
    if (report == null) {
      return NodeState.DOWN;
    }
    if (!report.status().caughtUp() || awaitsVerification) {
      return NodeState.RECOVERING;
    }
    return ejectionCause == null ? NodeState.ACTIVE : NodeState.EJECTED;
  }

  /** Returns whether the node is active, or will be once it has verified its files. */
  public boolean isServing() {
    return report != null && report.status().caughtUp() && ejectionCause == null;
  }

  public boolean isWarmingUp() {
    return report != null && report.getMetric(SummaryMetrics.WARMING_UP) != 0;
  }

  public Optional<NodeStatus> findStatus() {
    return Optional.ofNullable(report).map(NodeReport::status);
  }
}
