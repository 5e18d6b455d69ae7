package dev.orderpipe.backup;

import dev.orderpipe.audit.OfflineStage;
import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.feed.exchange.FeedClient;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeReport;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.KeyFiles;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.slot.Assignment;
import dev.orderpipe.protocol.slot.SlotTable;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.protocol.transport.TransportSettings;
import dev.orderpipe.replica.snapshot.CheckpointId;
import dev.orderpipe.replica.snapshot.SnapshotCopies;
import dev.orderpipe.replica.snapshot.SnapshotStore;
import dev.orderpipe.sequencer.RestorePointServer;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Reads from the running nodes of a partition over their bulk ports. Blocking. */
final class LivePartition implements AutoCloseable {
  private static final List<NodeId> SEQUENCERS = NodeId.ALL.subList(0, NodeId.GROUP_SIZE);

  private static final Duration MAJORITY_TIMEOUT = Duration.ofSeconds(10);

  /** Several checkpoint intervals. */
  private static final Duration CHECKPOINT_TIMEOUT = Duration.ofSeconds(60);

  private static final int MAX_ATTEMPTS_WITHOUT_PROGRESS = 10;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Copies what belongs to a checkpoint. It is repeated, with the newest one, after a failure. */
  interface CheckpointCopier<T> {
    T copyCheckpoint(RestorePoint point) throws IOException;
  }

  private final SystemEnvironment environment = new SystemEnvironment(PollingSettings.PORTABLE);
  private final Transport transport;
  private final AuditSource record;
  private final Cluster cluster;
  private final int partition;

  /** The leader's slot is last, because every request waits for its machine. */
  private final List<NodeId> sequencers;

  LivePartition(Cluster cluster, int partition) throws IOException {
    this.partition = partition;
    this.cluster = cluster;
    ClusterStatus status = queryStatus();
    KeyFiles keys = cluster.directory().getKeyFiles();
    TransportSettings settings =
        cluster
            .config()
            .withSlotTable(partition, getSlotTable(status))
            .getTransportSettings(partition);
    // Bulk exchanges keep no state per sender, and this transport sends no datagram.
    transport =
        Transport.forNode(
            environment,
            environment.getNetwork().openDatagramSocket(cluster.config().getClientAddress()),
            settings,
            SEQUENCERS.getFirst(),
            keys.readNodeKey());
    sequencers = listLeaderLast(status);
    record =
        new LiveAuditSource(
            sequencers,
            new FeedClient(environment, settings, keys.readNodeKey()),
            transport.getSlotChannel(),
            environment.getClock());
  }

  private ClusterStatus queryStatus() throws IOException {
    return cluster.queryStatus(listNodes(NodeId.ALL), /* includeMetrics= */ false);
  }

  private List<NodeConfig> listNodes(List<NodeId> ids) {
    return ids.stream().map(id -> cluster.config().getNode(partition, id)).toList();
  }

  /** Only a status query learns of moved slots, because a machine without nodes stores no table. */
  private SlotTable getSlotTable(ClusterStatus status) {
    return new SlotTable(
        listNodes(NodeId.ALL).stream()
            .map(node -> status.getSummary(node).node())
            .filter(node -> node.generation() > 0)
            .sorted(Comparator.comparingInt(NodeConfig::generation))
            .map(node -> new Assignment(node.id(), node.generation(), node.address()))
            .toList());
  }

  private void updateAddresses() throws IOException {
    transport.getSlotChannel().adoptTable(getSlotTable(queryStatus()));
  }

  private List<NodeId> listLeaderLast(ClusterStatus status) {
    List<NodeId> sorted = new ArrayList<>();
    for (NodeConfig node : listNodes(SEQUENCERS)) {
      NodeReport report = status.getSummary(node).report();
      sorted.add(report == null || report.status().leader() ? sorted.size() : 0, node.id());
    }
    return sorted;
  }

  /**
   * Returns, by partition, the sequence number from which a checkpoint has every decision and every
   * known split so far.
   */
  static List<Long> fetchRequiredSequences(Cluster cluster) throws IOException {
    List<Long> sequences = new ArrayList<>();
    for (int partition = 0; partition < cluster.config().getPartitionCount(); partition++) {
      sequences.add(fetchRequiredSequence(cluster, partition));
    }
    return sequences;
  }

  static long fetchRequiredSequence(Cluster cluster, int partition) throws IOException {
    long splitSequence =
        cluster.config().getPartitionMap().getSplits().stream()
            .filter(split -> split.parent() == partition || split.child() == partition)
            .mapToLong(split -> split.forkSequence() + 1)
            .max()
            .orElse(0);
    try (LivePartition source = new LivePartition(cluster, partition)) {
      return Math.max(splitSequence, source.fetchPosition().lastChangeSequence());
    }
  }

  /** Returns the highest sequence number and the newest checkpoint that a majority reports. */
  RestorePointServer.Answer fetchPosition() throws IOException {
    List<RestorePointServer.Answer> answers = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    Polling.Condition hasMajority =
        () -> {
          answers.clear();
          failures.clear();
          for (NodeId sequencer : SEQUENCERS) {
            try {
              answers.add(RestorePointServer.fetchAnswer(transport.getBulkTransport(), sequencer));
            } catch (IOException e) {
              failures.add(sequencer + ": " + e.getMessage());
            }
          }
          if (answers.size() > failures.size()) {
            return true;
          }
          updateAddresses();
          return false;
        };
    if (!Polling.waitUntil(MAJORITY_TIMEOUT, hasMajority)) {
      throw new IOException(
          "two sequencers of partition "
              + partition
              + " must be running; "
              + String.join("; ", failures));
    }
    return new RestorePointServer.Answer(
        answers.stream()
            .mapToLong(RestorePointServer.Answer::lastChangeSequence)
            .max()
            .orElseThrow(),
        answers.stream()
            .map(RestorePointServer.Answer::point)
            .filter(Objects::nonNull)
            .max(Comparator.comparingLong(RestorePoint::getSequence))
            .orElse(null));
  }

  RestorePoint awaitCheckpoint(long requiredSequence) throws IOException {
    return Polling.waitForValue(
            CHECKPOINT_TIMEOUT,
            this::fetchPosition,
            answer -> answer.point() != null && answer.point().getSequence() >= requiredSequence)
        .map(RestorePointServer.Answer::point)
        .orElseThrow(
            () ->
                new IOException(
                    "partition %d completed no checkpoint in %d s; see 'orderpipe status'"
                        .formatted(partition, CHECKPOINT_TIMEOUT.toSeconds())));
  }

  /**
   * Returns the first result of {@code copier}. A large copy outlasts its checkpoint. The next one
   * shares most files, so copying it is faster.
   */
  <T> T copyCheckpoint(long requiredSequence, CheckpointCopier<T> copier) throws IOException {
    long shortestAttemptNs = Long.MAX_VALUE;
    int failureCount = 0;
    while (true) {
      RestorePoint point = awaitCheckpoint(requiredSequence);
      long startNs = System.nanoTime();
      try {
        return copier.copyCheckpoint(point);
      } catch (IOException e) {
        long durationNs = System.nanoTime() - startNs;
        failureCount = durationNs < shortestAttemptNs / 2 ? 0 : failureCount + 1;
        shortestAttemptNs = failureCount == 0 ? durationNs : shortestAttemptNs;
        if (failureCount == MAX_ATTEMPTS_WITHOUT_PROGRESS) {
          throw e;
        }
        Polling.sleep(RETRY_DELAY);
        updateAddresses();
      }
    }
  }

  /** Tries each replica of the stage, and reports the last one's failure. */
  void fetchSnapshot(Role role, RestorePoint point, SnapshotStore target) throws IOException {
    CheckpointId checkpoint = OfflineStage.getCheckpointId(point.getCheckpoint(), role);
    TransferPacer pacer = new TransferPacer(transport.getBulkTransport(), sequencers.getFirst());
    for (int index = 0; ; index++) {
      try {
        SnapshotCopies.fetchSnapshot(
            transport.getBulkTransport(),
            NodeId.of(role, sequencers.get(index).replicaIndex()),
            checkpoint,
            target,
            pacer::pauseAfterChunk);
        return;
      } catch (IOException e) {
        if (index == NodeId.GROUP_SIZE - 1) {
          throw new IOException(
              "cannot copy " + checkpoint + " of the " + role + " stage: " + e.getMessage(), e);
        }
      }
    }
  }

  AuditSource getRecord() {
    return record;
  }

  @Override
  public void close() {
    environment.close();
  }
}
