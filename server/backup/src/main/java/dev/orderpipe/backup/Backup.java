package dev.orderpipe.backup;

import dev.orderpipe.audit.OfflineStage;
import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.recorder.store.AuditStore;
import dev.orderpipe.replica.snapshot.SnapshotCopies;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.GatewayLock;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Brings a backup directory up to date from a running cluster. */
public final class Backup {
  private final ClusterSizes sizes = new ClusterSizes();

  /** What the audit record lacks although the state is saved. */
  private final List<String> omissions = new ArrayList<>();

  private final Cluster cluster;
  private final ClusterDirectory directory;
  private final Consumer<String> report;

  /**
   * A checkpoint follows a split that the configuration lacks, so it has only half of the state.
   */
  private static final class UnknownSplitException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final int mapVersion;

    UnknownSplitException(int mapVersion) {
      this.mapVersion = mapVersion;
    }
  }

  private record Copy(RestorePoint point, AuditUpdater.Result record) {}

  private Backup(Cluster cluster, ClusterDirectory directory, Consumer<String> report) {
    this.cluster = cluster;
    this.directory = directory;
    this.report = report;
  }

  /** Saves every decision that precedes the call. A failure leaves the previous backup usable. */
  public static void updateBackup(Cluster cluster, Path directory, Consumer<String> report)
      throws IOException {
    List<String> omissions = copyState(cluster, directory, report);
    if (!omissions.isEmpty()) {
      throw CommandException.forFailure(
          "the backup has the current state, but " + String.join("; and ", omissions));
    }
  }

  /** Returns what the copy of the audit record lacks. */
  static List<String> copyState(Cluster cluster, Path directory, Consumer<String> report)
      throws IOException {
    ConfigurationCopy.checkOwner(directory, cluster.config().clusterId());
    try (Closeable _ = ConfigurationCopy.lockBackup(directory)) {
      // Another cluster's first backup may have ended just before the lock was taken.
      ConfigurationCopy.checkOwner(directory, cluster.config().clusterId());
      Cluster current = cluster.withCurrentSplits();
      while (true) {
        try {
          return new Backup(current, new ClusterDirectory(directory), report).copyCluster();
        } catch (UnknownSplitException e) {
          current = current.awaitMapVersion(e.mapVersion);
          report.accept("A split has added a partition, so the backup starts again.");
        }
      }
    }
  }

  private List<String> copyCluster() throws IOException {
    List<Long> requiredSequences = new ArrayList<>(LivePartition.fetchRequiredSequences(cluster));
    int savedVersion = PartitionBackup.readMapVersion(directory.path());
    for (int partition = 0; partition < requiredSequences.size(); partition++) {
      try (LivePartition source = new LivePartition(cluster, partition);
          PartitionBackup target = new PartitionBackup(directory.path(), partition, savedVersion)) {
        long savedSequence = target.checkHistory(source.getRecord());
        requiredSequences.set(partition, Math.max(savedSequence, requiredSequences.get(partition)));
      }
    }
    // Until every partition has a restore point for a newer map, the older map stays in force.
    boolean switchesMap =
        Files.exists(directory.getConfigFile()) && savedVersion != getMapVersion();
    if (!switchesMap) {
      ConfigurationCopy.saveConfiguration(cluster, directory.path());
    }
    Path source = cluster.directory().path();
    ClientCopy.saveClients(source, directory.path(), GatewayLock.isHeld(source), report);
    PreUpgradeCopy.copyFiles(cluster.config().getNodes(), cluster.directory(), directory);
    for (int partition = 0; partition < requiredSequences.size(); partition++) {
      copyPartition(partition, requiredSequences.get(partition));
      if (!switchesMap) {
        deleteOlderState(partition);
      }
    }
    if (switchesMap) {
      ConfigurationCopy.saveConfiguration(cluster, directory.path());
      for (int partition = 0; partition < requiredSequences.size(); partition++) {
        deleteOlderState(partition);
      }
    }
    sizes.raiseSizes(directory, report);
    return omissions;
  }

  private int getMapVersion() {
    return cluster.config().getPartitionMap().getVersion();
  }

  private void deleteOlderState(int partition) throws IOException {
    try (PartitionBackup target =
        new PartitionBackup(directory.path(), partition, getMapVersion())) {
      target.deleteOlderState();
    }
  }

  private void copyPartition(int partition, long requiredSequence) throws IOException {
    try (LivePartition source = new LivePartition(cluster, partition);
        PartitionBackup target =
            new PartitionBackup(directory.path(), partition, getMapVersion())) {
      AuditUpdater updater = new AuditUpdater(target.getDisk(Role.SEQUENCER), source.getRecord());
      Copy copy =
          source.copyCheckpoint(
              requiredSequence, point -> copyCheckpoint(point, source, target, updater));
      sizes.addPartition(copy.point(), copy.record().chain());
      report.accept(
          BackupSummary.create(partition, copy.point(), copy.record().chain()).formatText());
      recordOmissions(partition, copy, updater.getRecord());
    }
  }

  private Copy copyCheckpoint(
      RestorePoint point, LivePartition source, PartitionBackup target, AuditUpdater updater)
      throws IOException {
    if (point.getSplits().getMapVersion() > getMapVersion()) {
      throw new UnknownSplitException(point.getSplits().getMapVersion());
    }
    for (Role role : Role.STAGES) {
      source.fetchSnapshot(role, point, target.openSnapshots(role));
    }
    AuditUpdater.Result record =
        updater.updateRecord(point.getSequence(), point.getCheckpoint().logDigest());
    boolean isIntact = true;
    for (Role role : Role.STAGES) {
      isIntact &=
          SnapshotCopies.verifySnapshot(
              target.openSnapshots(role),
              OfflineStage.getCheckpointId(point.getCheckpoint(), role));
    }
    if (!isIntact) {
      throw new IOException("snapshot files are corrupt when read back from the backup");
    }
    target.commitRestorePoint(point);
    target.writeFirstRetainedSequence(source.getRecord().fetchFirstRetainedSequence());
    return new Copy(point, record);
  }

  /** The source may be the damaged one, so only an insufficient pre-upgrade copy is replaced. */
  private Optional<String> describeRequiredGap(int partition, Copy copy, AuditStore record)
      throws IOException {
    Cluster backup = new Cluster(directory, cluster.config());
    AuditChain chain = copy.record().chain();
    Optional<String> gap =
        RequiredDays.describeGap(copy.point(), chain, record.getDisk(), backup, partition);
    return gap.isPresent()
            && PreUpgradeCopy.repairFiles(
                cluster.config().getNodes().stream()
                    .filter(node -> node.partition() == partition)
                    .toList(),
                cluster.directory(),
                directory)
        ? RequiredDays.describeGap(copy.point(), chain, record.getDisk(), backup, partition)
        : gap;
  }

  private void recordOmissions(int partition, Copy copy, AuditStore record) throws IOException {
    for (AuditStore.Gap gap : copy.record().gaps()) {
      if (gap.firstSequence() > 1) {
        report.accept(
            "Partition %d: neither the backup nor the sequencers have sequence numbers %d to %d."
                .formatted(partition, gap.firstSequence(), gap.lastSequence()));
      }
    }
    describeRequiredGap(partition, copy, record)
        .ifPresent(
            gap ->
                omissions.add(
                    "in partition %d %s (after an upgrade, back up on a sequencer's machine)"
                        .formatted(partition, gap)));
    for (String name : copy.record().corruptFiles()) {
      omissions.add(
          "its file %s of partition %d is corrupt, and no sequencer has those rows any more"
              .formatted(name, partition));
    }
  }
}
