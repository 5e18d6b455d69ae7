package dev.orderpipe.audit;

import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeSummary;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Asks a partition's nodes how far an export must reach. */
final class LiveEnd {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private LiveEnd() {}

  /** Asks all nodes of {@code partitions} at once. Without the operator key, none answers. */
  static List<NodeSummary> queryNodes(Cluster cluster, List<Integer> partitions)
      throws IOException {
    if (!Files.exists(cluster.directory().getKeyFiles().getClientKeyFile(Principals.OPERATOR))) {
      return List.of();
    }
    List<NodeConfig> nodes =
        cluster.config().getNodes().stream()
            .filter(node -> partitions.contains(node.partition()))
            .toList();
    return cluster.queryStatus(nodes, /* includeMetrics= */ false).nodes();
  }

  /**
   * Returns the partition's last committed sequence number, after waiting for a running local
   * sequencer to record it. While a majority answers, it also waits for the end of a failover.
   *
   * @param summaries the result of {@link #queryNodes}
   */
  static PartitionEnd awaitRecorded(LocalFiles files, List<NodeSummary> summaries)
      throws IOException {
    int partition = files.partition();
    PartitionEnd end = findEnd(summaries, partition);
    if (end.uncertainty() != null && hasSequencerMajority(summaries, partition)) {
      end =
          Polling.waitForValue(
                  TIMEOUT,
                  () -> findEnd(queryNodes(files.cluster(), List.of(partition)), partition),
                  candidate -> candidate.uncertainty() == null)
              .orElse(end);
    }
    long sequence = end.sequence();
    List<NodeConfig> running = files.listRunningSequencers();
    if (sequence > 0 && !running.isEmpty()) {
      Polling.waitUntil(TIMEOUT, () -> queryRecordedSequence(files.cluster(), running) >= sequence);
    }
    return end;
  }

  /**
   * No later view can have committed an entry if a majority answers, and the highest view among
   * them has its leader. A new leader may still lag behind the replicas.
   */
  static PartitionEnd findEnd(List<NodeSummary> summaries, int partition) {
    long sequence =
        streamAnswering(summaries, partition)
            .flatMap(summary -> summary.findStatus().stream())
            .mapToLong(NodeStatus::appliedSequence)
            .max()
            .orElse(0);
    if (!hasSequencerMajority(summaries, partition)) {
      return new PartitionEnd(sequence, "fewer than two sequencers answer");
    }
    boolean hasLeader =
        streamAnswering(summaries, partition)
            .anyMatch(
                summary -> summary.leader() && summary.findStatus().orElseThrow().available());
    return new PartitionEnd(sequence, hasLeader ? null : "the partition is unavailable");
  }

  private static boolean hasSequencerMajority(List<NodeSummary> summaries, int partition) {
    return streamAnswering(summaries, partition)
            .filter(summary -> summary.node().id().role() == Role.SEQUENCER)
            .count()
        >= NodeId.MAJORITY;
  }

  private static Stream<NodeSummary> streamAnswering(List<NodeSummary> summaries, int partition) {
    return summaries.stream()
        .filter(summary -> summary.node().partition() == partition && summary.report() != null);
  }

  private static long queryRecordedSequence(Cluster cluster, List<NodeConfig> nodes)
      throws IOException {
    ClusterStatus status = cluster.queryStatus(nodes, /* includeMetrics= */ true);
    return nodes.stream()
        .flatMap(node -> Stream.ofNullable(status.getSummary(node).report()))
        .mapToLong(report -> report.getMetric("audit_last_sequence"))
        .max()
        .orElse(0);
  }
}
