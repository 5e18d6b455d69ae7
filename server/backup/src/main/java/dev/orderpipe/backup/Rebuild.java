package dev.orderpipe.backup;

import dev.orderpipe.audit.LocalFiles;
import dev.orderpipe.audit.OfflinePipeline;
import dev.orderpipe.audit.OfflineStage;
import dev.orderpipe.audit.WorkDirectory;
import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.control.state.StableCheckpoint;
import dev.orderpipe.io.Disk;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.recorder.store.AuditStore;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.Ports;
import dev.orderpipe.supervisor.process.BackgroundStopper;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Recomputes a stage's stable checkpoint from older snapshots and the sequencers' audit record. It
 * then stops this machine's background nodes, and gives one replica the snapshot, which its peers
 * copy when it runs again.
 */
public final class Rebuild {
  private static final Duration RECORD_TIMEOUT = Duration.ofSeconds(30);

  private final Cluster cluster;
  private final NodeConfig replica;

  public Rebuild(Cluster cluster, NodeConfig replica) throws IOException {
    if (replica.id().role() == Role.SEQUENCER || !Ports.isLocal(replica.address().getAddress())) {
      throw CommandException.forBadInput(
          replica.name() + " is not a stage replica on this machine");
    }
    this.cluster = cluster;
    this.replica = replica;
  }

  /**
   * Returns the stable checkpoint's sequence number. The backup gains files, but still restores its
   * own state.
   */
  public long rebuildFromBackup(Path directory) throws IOException {
    ConfigurationCopy.checkOwner(directory, cluster.config().clusterId());
    try (PartitionBackup backup = new PartitionBackup(directory, replica.partition())) {
      backup.readRestorePoint(); // Taking the lock would create a mistyped directory.
      checkStageIsLost();
      try (Closeable _ = ConfigurationCopy.lockBackup(directory)) {
        RestorePoint end = addSnapshots(backup);
        return installSnapshot(backup.getDisk(replica.id().role()), end);
      }
    }
  }

  private RestorePoint addSnapshots(PartitionBackup backup) throws IOException {
    StableCheckpoint start = backup.readRestorePoint().getCheckpoint();
    RestorePoint end;
    try (OfflinePipeline stages = new OfflinePipeline(cluster.config());
        LivePartition live = new LivePartition(cluster, replica.partition())) {
      long startSequence = backup.checkHistory(live.getRecord());
      for (Role role : Role.STAGES) {
        stages.addStage(role, backup.getDisk(role), OfflineStage.getCheckpointId(start, role));
      }
      AuditUpdater updater = new AuditUpdater(backup.getDisk(Role.SEQUENCER), live.getRecord());
      end =
          live.copyCheckpoint(
              startSequence,
              point -> {
                updater.updateRecord(point.getSequence(), point.getCheckpoint().logDigest());
                return point;
              });
      writeCheckpoint(stages, live, updater.getRecord(), end);
    }
    return end;
  }

  /**
   * Starts from the newest intact snapshots in {@code copy}, an old copy of a cluster directory,
   * which stays unchanged. Returns the stable checkpoint's sequence number.
   */
  public long rebuildFromCopy(ClusterDirectory copy) throws IOException {
    LocalFiles files =
        new LocalFiles(new Cluster(copy, cluster.config()), replica.partition(), List.of());
    List<Role> roles = Role.STAGES.subList(0, Role.STAGES.indexOf(replica.id().role()) + 1);
    try (WorkDirectory work = new WorkDirectory()) {
      List<CopiedSnapshots> snapshots = new ArrayList<>();
      for (Role role : roles) {
        snapshots.add(new CopiedSnapshots(files.listSnapshotFiles(role), work));
      }
      List<CopiedSnapshots.Selection> start;
      RestorePoint end;
      try (OfflinePipeline stages = new OfflinePipeline(cluster.config());
          LivePartition live = new LivePartition(cluster, replica.partition())) {
        end = live.awaitCheckpoint(/* requiredSequence= */ 0);
        start = CopiedSnapshots.selectCheckpoint(snapshots, end.getCheckpoint().index());
        if (start.isEmpty()) {
          throw CommandException.forBadInput(
              copy.getDataRoot()
                  + " has no checkpoint with an intact snapshot of each of the stages "
                  + roles);
        }
        checkStageIsLost();
        for (int i = 0; i < roles.size(); i++) {
          stages.addStage(roles.get(i), start.get(i).disk(), start.get(i).checkpoint());
        }
        writeCheckpoint(
            stages, live, AuditStore.open(work.createDisk(List.of()), Long.MAX_VALUE), end);
      }
      return installSnapshot(start.getLast().disk(), end);
    }
  }

  /** Installing a snapshot stops this machine's nodes, which a working partition may need. */
  private void checkStageIsLost() throws IOException {
    List<NodeConfig> nodes =
        NodeId.getGroup(replica.id().role()).stream()
            .map(id -> cluster.config().getNode(replica.partition(), id))
            .toList();
    ClusterStatus status = cluster.queryStatus(nodes, /* includeMetrics= */ false);
    for (NodeConfig node : nodes) {
      if (status.getSummary(node).isServing()) {
        throw CommandException.forBadInput(
            node.name()
                + " is active, so its stage needs no rebuild: the other replicas copy its state");
      }
    }
  }

  private static void writeCheckpoint(
      OfflinePipeline stages, LivePartition live, AuditStore record, RestorePoint end)
      throws IOException {
    if (stages.isAt(end.getCheckpoint())) {
      return;
    }
    // A sequencer that has just started serves its record only after it has joined its group.
    Polling.waitUntil(
        RECORD_TIMEOUT,
        () -> {
          live.getRecord()
              .fetchRecord(record, stages.getPosition().sequence() + 1, end.getSequence());
          return record.getLastSequence() >= end.getSequence();
        });
    AuditReplay.advanceStages(stages, record, end);
    stages.writeSnapshots();
  }

  private long installSnapshot(Disk source, RestorePoint point) throws IOException {
    checkStageIsLost();
    BackgroundStopper.stopCluster(cluster.directory());
    PartitionBackup.installSnapshot(
        source, point, replica.id().role(), cluster.directory().getDataDirectory(replica));
    return point.getSequence();
  }
}
