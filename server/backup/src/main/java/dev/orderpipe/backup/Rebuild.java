package dev.orderpipe.backup;

import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.recorder.store.RecordStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.supervisor.BackgroundStopper;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.Ports;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/** Recomputes a partition's stable checkpoint from a backup and the sequencers' audit record. */
public final class Rebuild {
  private static final Duration RECORD_TIMEOUT = Duration.ofSeconds(30);

  private Rebuild() {}

  /**
   * Advances the backup to the stable checkpoint, stops this machine's background nodes, and gives
   * {@code replica} its snapshot. Its peers copy that when it runs again.
   */
  public static BackupSummary rebuildReplica(Cluster cluster, NodeConfig replica, Path directory)
      throws IOException {
    Path dataDirectory = cluster.directory().getDataDirectory(replica);
    if (replica.id().role() == Role.SEQUENCER || !Ports.isLocal(replica.address().getAddress())) {
      throw CommandException.forBadInput(
          replica.name() + " is not a stage replica on this machine");
    }
    ConfigurationCopy.checkOwner(directory, cluster);
    try (LivePartition live = new LivePartition(cluster, replica.partition());
        PartitionBackup backup = new PartitionBackup(directory, replica.partition())) {
      RestorePoint start = backup.readRestorePoint();
      RestorePoint end = live.awaitCheckpoint(start.getSequence());
      RecordStore record = backup.openRecord();
      // A sequencer that has just started serves its record only after it has joined its group.
      Polling.waitUntil(
          RECORD_TIMEOUT,
          () -> {
            live.fetchRecord(record, end.getSequence());
            return record.getLastSequence() >= end.getSequence();
          });
      if (end.getSequence() != start.getSequence()) {
        StorageSettings settings =
            StorageSettings.createDefault(cluster.config().limits().indexMemoryMib() << 20);
        try (RecordReplay replay = new RecordReplay()) {
          replay.loadStages(backup, start, settings);
          replay.applyEntries(record, end.getSequence());
          replay.writeCheckpoint(end);
        }
        backup.commitRestorePoint(end);
      }
      BackgroundStopper.stopCluster(cluster.directory());
      backup.installSnapshot(end, replica.id().role(), dataDirectory);
      return BackupSummary.create(replica.partition(), end, record);
    }
  }
}
