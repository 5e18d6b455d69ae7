package dev.orderpipe.audit;

import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeReport;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Finds how far the record of a running sequencer must reach. */
final class LiveEnd {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private LiveEnd() {}

  /**
   * Returns the partition's last committed sequence number, after waiting for a local record to
   * include it. Returns 0 if no local sequencer runs.
   */
  static long awaitRecorded(LocalFiles files) throws IOException {
    List<NodeConfig> running = files.listRunningSequencers();
    if (running.isEmpty()) {
      return 0;
    }
    Cluster cluster = files.cluster();
    List<NodeConfig> group =
        NodeId.getGroup(Role.SEQUENCER).stream()
            .map(id -> cluster.config().getNode(files.partition(), id))
            .toList();
    long sequence = queryMaximum(cluster, group, report -> report.status().appliedSequence());
    Polling.waitUntil(
        TIMEOUT,
        () ->
            queryMaximum(
                    cluster,
                    running,
                    report -> report.metrics().getOrDefault("audit_last_sequence", 0L))
                >= sequence);
    return sequence;
  }

  private static long queryMaximum(
      Cluster cluster, List<NodeConfig> nodes, ToLongFunction<NodeReport> field)
      throws IOException {
    ClusterStatus status = cluster.queryStatus(nodes, /* includeMetrics= */ true);
    return nodes.stream()
        .flatMap(node -> Stream.ofNullable(status.getSummary(node).report()))
        .mapToLong(field)
        .max()
        .orElseThrow(
            () ->
                new IOException(
                    "a running sequencer does not answer, so the end of the log is unknown"));
  }
}
