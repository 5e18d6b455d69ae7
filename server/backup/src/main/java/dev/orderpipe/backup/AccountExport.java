package dev.orderpipe.backup;

import dev.orderpipe.audit.Exports;
import dev.orderpipe.audit.OfflineStage;
import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Partitions;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.replica.snapshot.SnapshotStore;
import dev.orderpipe.stages.risk.AccountVisitor;
import dev.orderpipe.stages.risk.RiskStateMachine;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.csv.CSVPrinter;

/**
 * Exports all accounts of a running cluster. It reads the risk stage's snapshot at a stable
 * checkpoint: two replicas of every stage have confirmed that, and the stream does not wait for it.
 */
public final class AccountExport {
  /** One partition's exported accounts, as they were after {@code sequence}. */
  public record Summary(int partition, long sequence, long accountCount) {}

  private final Cluster cluster;
  private final CSVPrinter output;

  private AccountExport(Cluster cluster, CSVPrinter output) {
    this.cluster = cluster;
    this.output = output;
  }

  /** Includes every decision that precedes the call. {@code file} is opened only on success. */
  public static List<Summary> writeAccounts(Cluster cluster, Path file) throws IOException {
    List<Long> requiredSequences = LivePartition.fetchRequiredSequences(cluster);
    List<Summary> summaries = new ArrayList<>();
    Path workDirectory = Files.createTempDirectory("orderpipe-accounts-");
    try {
      Path rows = workDirectory.resolve("accounts.csv");
      try (CSVPrinter printer = Exports.CSV_FORMAT.print(Files.newBufferedWriter(rows))) {
        printer.printRecord(
            "account",
            "balance",
            "exposure",
            "open_orders",
            "filled_exposure",
            "partition",
            "sequence");
        AccountExport export = new AccountExport(cluster, printer);
        for (int partition = 0; partition < requiredSequences.size(); partition++) {
          Path snapshot = workDirectory.resolve("snapshot");
          summaries.add(
              export.writePartition(partition, requiredSequences.get(partition), snapshot));
          FileTrees.deleteTree(snapshot);
        }
      }
      try (OutputStream target = Exports.openOutput(file)) {
        Files.copy(rows, target);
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
      AccountStates states = new AccountStates();
      try (OfflineStage risk =
          new OfflineStage(Role.RISK, disk, StorageSettings.createDefault(0))) {
        risk.loadCheckpoint(OfflineStage.getCheckpointId(point.getCheckpoint(), Role.RISK));
        ((RiskStateMachine) risk.getMachine()).forEachAccount(states);
      }
      return new Summary(partition, point.getSequence(), writeRows(partition, point, states));
    }
  }

  private long writeRows(int partition, RestorePoint point, AccountStates states)
      throws IOException {
    long rowCount = 0;
    for (long account = 1; account <= point.getAccountCount(); account++) {
      if (Partitions.getPartition(account, cluster.config().getPartitionCount()) == partition) {
        State state = states.byAccount.getOrDefault(account, State.UNUSED);
        output.printRecord(
            account,
            Money.format(state.balance()),
            Money.format(state.exposure()),
            state.openOrderCount(),
            Money.format(state.filledExposure()),
            partition,
            point.getSequence());
        rowCount++;
      }
    }
    return rowCount;
  }

  private record State(long balance, long exposure, long filledExposure, long openOrderCount) {
    static final State UNUSED = new State(0, 0, 0, 0);
  }

  private static final class AccountStates implements AccountVisitor {
    final Map<Long, State> byAccount = new HashMap<>();

    @Override
    public void visitAccount(
        long account,
        AccountType type,
        AccountStatus status,
        long balance,
        long exposure,
        long filledExposure,
        long openOrderCount) {
      byAccount.put(account, new State(balance, exposure, filledExposure, openOrderCount));
    }
  }
}
