package dev.orderpipe.backup;

import dev.orderpipe.audit.Exports;
import dev.orderpipe.audit.OfflineStage;
import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.replica.snapshot.SnapshotStore;
import dev.orderpipe.stages.risk.RiskStateMachine;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.csv.CSVPrinter;
import org.jspecify.annotations.Nullable;

/**
 * Exports all accounts of a running cluster. It reads the risk stage's snapshot at a stable
 * checkpoint: two replicas of every stage have confirmed that, and the stream does not wait for it.
 */
public final class AccountExport {
  /** One partition's exported accounts, as they were after {@code sequence}. */
  public record Summary(int partition, long sequence, long accountCount) {}

  private final Cluster cluster;
  private final CSVPrinter accountOutput;
  private final @Nullable CSVPrinter positionOutput;

  private AccountExport(
      Cluster cluster, CSVPrinter accountOutput, @Nullable CSVPrinter positionOutput) {
    this.cluster = cluster;
    this.accountOutput = accountOutput;
    this.positionOutput = positionOutput;
  }

  /** Includes every decision that precedes the call. The files are opened only on success. */
  public static List<Summary> writeAccounts(Cluster cluster, Path file, @Nullable Path positionFile)
      throws IOException {
    List<Long> requiredSequences = LivePartition.fetchRequiredSequences(cluster);
    List<Summary> summaries = new ArrayList<>();
    Path workDirectory = Files.createTempDirectory("orderpipe-accounts-");
    try {
      Path rows = workDirectory.resolve("accounts.csv");
      Path positionRows = workDirectory.resolve("positions.csv");
      try (CSVPrinter accounts = Exports.CSV_FORMAT.print(Files.newBufferedWriter(rows));
          CSVPrinter positions = Exports.CSV_FORMAT.print(Files.newBufferedWriter(positionRows))) {
        accounts.printRecord(AccountRows.ACCOUNT_HEADER);
        positions.printRecord(AccountRows.POSITION_HEADER);
        AccountExport export =
            new AccountExport(cluster, accounts, positionFile == null ? null : positions);
        for (int partition = 0; partition < requiredSequences.size(); partition++) {
          Path snapshot = workDirectory.resolve("snapshot");
          summaries.add(
              export.writePartition(partition, requiredSequences.get(partition), snapshot));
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
      AccountRows rows =
          new AccountRows(partition, point.getSequence(), accountOutput, positionOutput);
      try (OfflineStage risk =
          new OfflineStage(Role.RISK, disk, StorageSettings.createDefault(0))) {
        risk.loadCheckpoint(OfflineStage.getCheckpointId(point.getCheckpoint(), Role.RISK));
        ((RiskStateMachine) risk.getMachine()).forEachAccount(rows);
      }
      return new Summary(
          partition,
          point.getSequence(),
          rows.writeRows(point.getAccountCount(), cluster.config().getPartitionCount()));
    }
  }

  private static void copyRows(Path rows, Path file) throws IOException {
    try (OutputStream target = Exports.openOutput(file)) {
      Files.copy(rows, target);
    }
  }
}
