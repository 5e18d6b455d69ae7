package dev.orderpipe.backup;

import dev.orderpipe.audit.LocalFiles;
import dev.orderpipe.audit.OfflinePipeline;
import dev.orderpipe.audit.OfflineStage;
import dev.orderpipe.audit.WorkDirectory;
import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.control.state.StableCheckpoint;
import dev.orderpipe.io.Disk;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.recorder.store.RecordStore;
import dev.orderpipe.replica.snapshot.CheckpointId;
import dev.orderpipe.supervisor.BackgroundStopper;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.Ports;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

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

  /** Also advances the backup to the stable checkpoint. Returns that one's sequence number. */
  public long rebuildFromBackup(Path directory) throws IOException {
    ConfigurationCopy.checkOwner(directory, cluster);
    try (PartitionBackup backup = new PartitionBackup(directory, replica.partition())) {
      StableCheckpoint start = backup.readRestorePoint().getCheckpoint();
      RestorePoint end;
      try (OfflinePipeline stages = new OfflinePipeline(cluster.config());
          LivePartition live = new LivePartition(cluster, replica.partition())) {
        for (Role role : Role.STAGES) {
          stages.addStage(role, backup.getDisk(role), OfflineStage.getCheckpointId(start, role));
        }
        end = live.awaitCheckpoint(stages.getPosition().sequence());
        writeCheckpoint(stages, live, backup.openRecord(), end);
      }
      backup.commitRestorePoint(end);
      return installSnapshot(backup.getDisk(replica.id().role()), end);
    }
  }

  /**
   * Starts from the newest snapshots in {@code copy}, an old copy of a cluster directory, which
   * stays unchanged. Returns the stable checkpoint's sequence number.
   */
  public long rebuildFromCopy(ClusterDirectory copy) throws IOException {
    LocalFiles files =
        new LocalFiles(new Cluster(copy, cluster.config()), replica.partition(), List.of());
    List<Role> roles = Role.STAGES.subList(0, Role.STAGES.indexOf(replica.id().role()) + 1);
    try (WorkDirectory work = new WorkDirectory()) {
      List<Disk> disks = new ArrayList<>();
      RestorePoint end;
      try (OfflinePipeline stages = new OfflinePipeline(cluster.config());
          LivePartition live = new LivePartition(cluster, replica.partition())) {
        for (Role role : roles) {
          disks.add(work.createDisk(files.listSnapshotFiles(role)));
          stages.addStage(role, disks.getLast(), CheckpointId.INITIAL);
        }
        end = live.awaitCheckpoint(/* requiredSequence= */ 0);
        Optional<StableCheckpoint> start =
            stages.listSnapshots().stream()
                .filter(checkpoint -> checkpoint.index() <= end.getCheckpoint().index())
                .max(Comparator.comparingLong(StableCheckpoint::index));
        if (start.isEmpty() || !stages.tryLoadSnapshots(start.get())) {
          throw CommandException.forBadInput(
              copy.getDataRoot()
                  + " has no checkpoint with a snapshot of each of the stages "
                  + roles);
        }
        writeCheckpoint(
            stages, live, RecordStore.open(work.createDisk(List.of()), Long.MAX_VALUE), end);
      }
      return installSnapshot(disks.getLast(), end);
    }
  }

  private static void writeCheckpoint(
      OfflinePipeline stages, LivePartition live, RecordStore record, RestorePoint end)
      throws IOException {
    if (stages.isAt(end.getCheckpoint())) {
      return;
    }
    // A sequencer that has just started serves its record only after it has joined its group.
    Polling.waitUntil(
        RECORD_TIMEOUT,
        () -> {
          live.fetchRecord(record, stages.getPosition().sequence() + 1, end.getSequence());
          return record.getLastSequence() >= end.getSequence();
        });
    RecordReplay.advanceStages(stages, record, end);
    stages.writeSnapshots();
  }

  private long installSnapshot(Disk source, RestorePoint point) throws IOException {
    BackgroundStopper.stopCluster(cluster.directory());
    PartitionBackup.installSnapshot(
        source, point, replica.id().role(), cluster.directory().getDataDirectory(replica));
    return point.getSequence();
  }
}
