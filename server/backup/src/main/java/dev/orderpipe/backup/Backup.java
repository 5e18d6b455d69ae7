package dev.orderpipe.backup;

import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.recorder.store.RecordStore;
import dev.orderpipe.replica.snapshot.SnapshotCopies;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Brings a backup directory up to date from a running cluster. */
public final class Backup {
  private static final int MAX_ATTEMPTS_WITHOUT_PROGRESS = 10;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final LivePartition source;
  private final PartitionBackup target;
  private final int partition;

  private Backup(LivePartition source, PartitionBackup target, int partition) {
    this.source = source;
    this.target = target;
    this.partition = partition;
  }

  /** Saves every decision that precedes the call. A failure leaves the previous backup usable. */
  public static void updateBackup(Cluster cluster, Path directory, Consumer<BackupSummary> listener)
      throws IOException {
    ConfigurationCopy.checkOwner(directory, cluster);
    ConfigurationCopy.copyConfiguration(cluster.directory().path(), directory);
    List<Long> requiredSequences = LivePartition.fetchRequiredSequences(cluster);
    for (int partition = 0; partition < requiredSequences.size(); partition++) {
      try (LivePartition source = new LivePartition(cluster, partition);
          PartitionBackup target = new PartitionBackup(directory, partition)) {
        listener.accept(
            new Backup(source, target, partition).copyPartition(requiredSequences.get(partition)));
      }
    }
  }

  /** A large copy outlasts its checkpoint. The next one shares most files, so it is shorter. */
  private BackupSummary copyPartition(long requiredSequence) throws IOException {
    RecordStore record = target.openRecord();
    long shortestAttemptNs = Long.MAX_VALUE;
    int failureCount = 0;
    while (true) {
      RestorePoint point = source.awaitCheckpoint(requiredSequence);
      long startNs = System.nanoTime();
      try {
        copyCheckpoint(point, record);
        return BackupSummary.create(partition, point, record);
      } catch (IOException e) {
        long durationNs = System.nanoTime() - startNs;
        failureCount = durationNs < shortestAttemptNs / 2 ? 0 : failureCount + 1;
        shortestAttemptNs = failureCount == 0 ? durationNs : shortestAttemptNs;
        if (failureCount == MAX_ATTEMPTS_WITHOUT_PROGRESS) {
          throw e;
        }
        Polling.sleep(RETRY_DELAY);
      }
    }
  }

  private void copyCheckpoint(RestorePoint point, RecordStore record) throws IOException {
    for (Role role : PartitionBackup.STAGES) {
      source.fetchSnapshot(
          role, PartitionBackup.getCheckpointId(point, role), target.openSnapshots(role));
    }
    source.fetchRecord(record, point.getSequence());
    boolean isIntact = RecentRecord.verifyFiles(record, point);
    for (Role role : PartitionBackup.STAGES) {
      isIntact &=
          SnapshotCopies.verifySnapshot(
              target.openSnapshots(role), PartitionBackup.getCheckpointId(point, role));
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
