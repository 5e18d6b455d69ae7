package dev.orderpipe.backup;

import dev.orderpipe.audit.OfflineStage;
import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.recorder.store.RecordStore;
import dev.orderpipe.replica.snapshot.SnapshotCopies;
import dev.orderpipe.supervisor.Cluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Brings a backup directory up to date from a running cluster. */
public final class Backup {
  private final LivePartition source;
  private final PartitionBackup target;
  private final int partition;

  private Backup(LivePartition source, PartitionBackup target, int partition) {
    this.source = source;
    this.target = target;
    this.partition = partition;
  }

  /** Saves every decision that precedes the call. A failure leaves the previous backup usable. */
  public static void updateBackup(Cluster cluster, Path directory, Consumer<String> report)
      throws IOException {
    ConfigurationCopy.checkOwner(directory, cluster);
    ConfigurationCopy.copyConfiguration(cluster.directory().path(), directory, report);
    PreUpgradeCopy.copyFiles(
        cluster.config().getNodes(), cluster.directory(), new ClusterDirectory(directory));
    List<Long> requiredSequences = LivePartition.fetchRequiredSequences(cluster);
    for (int partition = 0; partition < requiredSequences.size(); partition++) {
      try (LivePartition source = new LivePartition(cluster, partition);
          PartitionBackup target = new PartitionBackup(directory, partition)) {
        report.accept(
            new Backup(source, target, partition)
                .copyPartition(requiredSequences.get(partition))
                .formatText());
      }
    }
  }

  private BackupSummary copyPartition(long requiredSequence) throws IOException {
    RecordStore record = target.openRecord();
    RestorePoint point =
        source.copyCheckpoint(requiredSequence, newest -> copyCheckpoint(newest, record));
    return BackupSummary.create(partition, point, record);
  }

  private void copyCheckpoint(RestorePoint point, RecordStore record) throws IOException {
    for (Role role : Role.STAGES) {
      source.fetchSnapshot(role, point, target.openSnapshots(role));
    }
    source.fetchRecord(record, /* firstSequence= */ 1, point.getSequence());
    boolean isIntact = RecentRecord.verifyFiles(record, point);
    for (Role role : Role.STAGES) {
      isIntact &=
          SnapshotCopies.verifySnapshot(
              target.openSnapshots(role),
              OfflineStage.getCheckpointId(point.getCheckpoint(), role));
    }
    if (!isIntact) {
      throw new IOException(
          "files of partition " + partition + " are corrupt when read back from the backup");
    }
    if (record.findFile(point.getSequence()) == null) {
      throw new IOException(
          "no sequencer of partition "
              + partition
              + " has the audit record of sequence number "
              + point.getSequence());
    }
    target.commitRestorePoint(point);
  }
}
