package dev.orderpipe.chaos;

import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeSummary;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.record.EjectionCause;
import dev.orderpipe.supervisor.process.TemporaryCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Samples a cluster's status during one scenario, checks its digests and records its ejections. */
final class StatusMonitor {
  /** The start of an ejection, or a change of its cause. */
  record Ejection(NodeConfig node, EjectionCause cause) {
    @Override
    public String toString() {
      return node.name() + ":" + cause.name().toLowerCase(Locale.ROOT);
    }
  }

  private final LiveDigestChecker digests = new LiveDigestChecker();
  private final List<Ejection> ejections = new ArrayList<>();
  private final TemporaryCluster cluster;
  private List<Ejection> currentEjections = List.of();
  private boolean divergenceExpected;

  StatusMonitor(TemporaryCluster cluster) {
    this.cluster = cluster;
  }

  ClusterStatus sampleStatus() throws IOException {
    ClusterStatus status = cluster.queryStatus();
    if (!divergenceExpected) {
      digests.checkDigests(status);
    }
    // Without a leader, the membership may come from a sequencer that is replaying its log.
    if (status.findLeader(0).isPresent()) {
      List<Ejection> previous = currentEjections;
      currentEjections = listEjections(status);
      currentEjections.stream()
          .filter(ejection -> !previous.contains(ejection))
          .forEach(ejections::add);
    }
    return status;
  }

  boolean hasObserved(NodeConfig node, EjectionCause cause) {
    return ejections.contains(new Ejection(node, cause));
  }

  List<Ejection> getEjections() {
    return List.copyOf(ejections);
  }

  void setDivergenceExpected(boolean divergenceExpected) {
    this.divergenceExpected = divergenceExpected;
  }

  private static List<Ejection> listEjections(ClusterStatus status) {
    List<Ejection> result = new ArrayList<>();
    for (NodeSummary summary : status.nodes()) {
      String cause = summary.ejectionCause();
      if (cause != null) {
        result.add(
            new Ejection(summary.node(), EjectionCause.valueOf(cause.toUpperCase(Locale.ROOT))));
      }
    }
    return result;
  }
}
