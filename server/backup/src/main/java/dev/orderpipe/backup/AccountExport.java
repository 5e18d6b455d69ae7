package dev.orderpipe.backup;

import dev.orderpipe.audit.Exports;
import dev.orderpipe.audit.OfflineStage;
import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.replica.snapshot.SnapshotStore;
import dev.orderpipe.stages.risk.RiskStateMachine;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Exports all accounts of a running cluster. It reads the risk stage's snapshot at a stable
 * checkpoint: two replicas of every stage have confirmed that, and the stream does not wait for it.
 */
public final class AccountExport {
  /** One partition's exported accounts, as they were after {@code sequence}. */
  public record Summary(int partition, long sequence, long accountCount) {}

  private final Writer accountOutput;
  private final @Nullable Writer positionOutput;

  /** The partitions that remain to be exported, with their required sequence numbers. */
  private final NavigableMap<Integer, Long> requiredSequences = new TreeMap<>();

  private final int knownCount;
  private Cluster cluster;

  private AccountExport(Cluster cluster, Writer accountOutput, @Nullable Writer positionOutput)
      throws IOException {
    this.cluster = cluster;
    knownCount = cluster.config().getPartitionCount();
    for (int partition = 0; partition < knownCount; partition++) {
      requiredSequences.put(partition, LivePartition.fetchRequiredSequence(cluster, partition));
    }
    this.accountOutput = accountOutput;
    this.positionOutput = positionOutput;
  }

  /** Includes every decision that precedes the call. The files are opened only on success. */
  public static List<Summary> writeAccounts(Cluster cluster, Path file, @Nullable Path positionFile)
      throws IOException {

    List<Summary> summaries = new ArrayList<>();
    Path workDirectory = Files.createTempDirectory("orderpipe-accounts-");
    try {
      Path rows = workDirectory.resolve("accounts.csv");
      Path positionRows = workDirectory.resolve("positions.csv");
      try (Writer accounts = Files.newBufferedWriter(rows);
          Writer positions = Files.newBufferedWriter(positionRows)) {
        Exports.CSV_FORMAT.printRecord(accounts, AccountRows.ACCOUNT_HEADER.toArray());
        Exports.CSV_FORMAT.printRecord(positions, AccountRows.POSITION_HEADER.toArray());
        AccountExport export =
            new AccountExport(
                cluster.withCurrentSplits(), accounts, positionFile == null ? null : positions);
        while (!export.requiredSequences.isEmpty()) {
          Map.Entry<Integer, Long> next = export.requiredSequences.pollFirstEntry();
          Path snapshot = workDirectory.resolve("snapshot");
          summaries.add(export.writePartition(next.getKey(), next.getValue(), snapshot));
          FileTrees.deleteTree(snapshot);
        }
      }
      copyRows(rows, file);
      if (positionFile != null) {
        copyRows(positionRows, positionFile);
      }
      return summaries;
    } finally {
      FileTrees.deleteTree(workDirectory);
    }
  }

  private Summary writePartition(int partition, long requiredSequence, Path directory)
      throws IOException {
    try (LivePartition source = new LivePartition(cluster, partition);
        FileDisk disk = new FileDisk(directory)) {
      SnapshotStore snapshots = new SnapshotStore(disk);
      RestorePoint point =
          source.copyCheckpoint(
              requiredSequence,
              newest -> {
                source.fetchSnapshot(Role.RISK, newest, snapshots);
                return newest;
              });
      addNewChildren(partition, point);
      AccountRows rows = new AccountRows(partition, point, accountOutput, positionOutput);
      try (OfflineStage risk =
          new OfflineStage(Role.RISK, disk, StorageSettings.createDefault(0))) {
        risk.loadCheckpoint(OfflineStage.getCheckpointId(point.getCheckpoint(), Role.RISK));
        ((RiskStateMachine) risk.getMachine()).forEachAccount(rows);
      }
      return new Summary(partition, point.getSequence(), rows.finishRows());
    }
  }

  /**
   * A child that has forked during the export is needed only if {@code point} lacks its accounts.
   */
  private void addNewChildren(int partition, RestorePoint point) throws IOException {
    cluster = cluster.awaitMapVersion(point.getSplits().getMapVersion());
    for (Split split : point.getSplits().listSplits()) {
      if (split.parent() == partition && split.child() >= knownCount) {
        requiredSequences.put(split.child(), split.forkSequence() + 1);
      }
    }
  }

  private static void copyRows(Path rows, Path file) throws IOException {
    try (OutputStream target = Exports.openOutput(file)) {
      Files.copy(rows, target);
    }
  }
}
