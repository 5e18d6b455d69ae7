package dev.orderpipe.backup;

import dev.orderpipe.audit.WorkDirectory;
import dev.orderpipe.consensus.store.LogDisks;
import dev.orderpipe.consensus.store.Snapshot;
import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.control.state.StableCheckpoint;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.system.disk.Directories;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.recorder.store.AuditFile;
import dev.orderpipe.recorder.store.AuditFileReader;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.storage.PreUpgradeFiles;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds a new cluster, with a new ID and new keys, from a backup, which stays unchanged. */
public final class Restore {
  private static final Logger LOG = LoggerFactory.getLogger(Restore.class);
  private static final String STAGING_SUFFIX = ".incomplete-restore";

  private static final Pattern CLUSTER_ID = Pattern.compile("(?m)^\\h*cluster_id\\h*=.*");

  private final ClusterSizes sizes = new ClusterSizes();
  private final List<String> messages = new ArrayList<>();
  private final ClusterDirectory backup;
  private final boolean acceptsAuditGap;
  private final boolean isStandby;

  private Restore(ClusterDirectory backup, boolean acceptsAuditGap, boolean isStandby) {
    this.isStandby = isStandby;
    this.backup = backup;
    this.acceptsAuditGap = acceptsAuditGap;
  }

  /**
   * Creates {@code directory}, which is a cluster directory only once it is complete. Returns a
   * report's lines.
   */
  public static List<String> restoreCluster(Path backup, Path directory) throws IOException {
    return restoreCluster(backup, directory, /* acceptsAuditGap= */ false);
  }

  /** With {@code acceptsAuditGap}, the audit record may lack rows of the last two trading days. */
  public static List<String> restoreCluster(Path backup, Path directory, boolean acceptsAuditGap)
      throws IOException {
    Restore restore =
        new Restore(new ClusterDirectory(backup), acceptsAuditGap, /* isStandby= */ false);
    ClusterConfig original = restore.backup.readConfig();
    StagedDirectory.createDirectory(
        directory,
        STAGING_SUFFIX,
        (staged, _) -> {
          try (Closeable _ =
              Files.isWritable(backup) ? ConfigurationCopy.lockBackup(backup) : null) {
            ConfigurationCopy.restoreConfiguration(backup, staged.path(), restore.messages::add);
            restore.installData(createIdentity(staged, original));
          }
        });
    return restore.messages;
  }

  /** Gives the nodes of {@code standby} the data of {@code backup}, whose state names that site. */
  static List<String> seedStandby(Path backup, Cluster standby) throws IOException {
    Restore restore =
        new Restore(
            new ClusterDirectory(backup), /* acceptsAuditGap= */ true, /* isStandby= */ true);
    restore.installData(standby);
    return restore.messages;
  }

  private void installData(Cluster cluster) throws IOException {
    if (!backup.readConfig().getPartitionMap().equals(cluster.config().getPartitionMap())) {
      throw CommandException.forFailure(
          "a split has added a partition meanwhile; repeat the command");
    }
    for (int partition = 0; partition < cluster.config().getPartitionCount(); partition++) {
      try (WorkDirectory work = new WorkDirectory()) {
        restorePartition(work, cluster, partition);
      }
    }
    PreUpgradeCopy.copyFiles(cluster.config().getNodes(), backup, cluster.directory());
    sizes.raiseSizes(cluster.directory(), messages::add);
  }

  private byte[] encodeFirstState(PartitionBackup source, RestorePoint point, Cluster cluster)
      throws IOException {
    if (isStandby) {
      if (point.getSiteMap().standby().id() != cluster.config().getSiteId()) {
        throw CommandException.forFailure("another command has replaced or removed this standby");
      }
      return point.encodeStandbyState();
    }
    // The first start converts the state of an earlier release, which has no timelines.
    byte[] stored = source.readSequencerSnapshot();
    return Arrays.equals(stored, point.getEncodedState()) ? point.encodeRestoredState() : stored;
  }

  private static Cluster createIdentity(ClusterDirectory directory, ClusterConfig original)
      throws IOException {
    String setting = "cluster_id = \"%016x\"".formatted(new SecureRandom().nextLong());
    Path file = directory.getConfigFile();
    Directories.syncPath(
        Files.writeString(file, CLUSTER_ID.matcher(Files.readString(file)).replaceFirst(setting)));
    Cluster cluster = Cluster.open(directory);
    if (cluster.config().clusterId() == original.clusterId()) {
      throw new IOException("the backup's cluster.toml has no line that starts with cluster_id");
    }
    directory.getKeyFiles().generateKeys(original.gatewayCount());
    return cluster;
  }

  private void restorePartition(WorkDirectory work, Cluster cluster, int partition)
      throws IOException {
    try (PartitionBackup source = new PartitionBackup(backup.path(), partition)) {
      RestorePoint point = source.readRestorePoint();
      Optional<Split> lost =
          point.getSplits().findLostSplit(cluster.config().getPartitionMap(), partition);
      if (lost.isPresent()) {
        throw CommandException.forFailure(
            "the backup of partition %d precedes the split that created partition %d, so both would own the same accounts"
                .formatted(partition, lost.get().child()));
      }
      Disk record = source.linkFiles(Role.SEQUENCER, work);
      AuditChain chain =
          verifyRecord(
              record, point, source.readFirstRetainedSequence(), cluster.config(), partition);
      for (NodeId id : NodeId.ALL) {
        Path dataDirectory =
            cluster.directory().getDataDirectory(cluster.config().getNode(partition, id));
        if (id.role() == Role.SEQUENCER) {
          restoreSequencer(
              point, encodeFirstState(source, point, cluster), record, chain, dataDirectory);
        } else {
          PartitionBackup.installSnapshot(
              source.linkFiles(id.role(), work), point, id.role(), dataDirectory);
        }
      }
      sizes.addPartition(point, chain);
      messages.add(BackupSummary.create(partition, point, chain).formatText());
    }
  }

  /** Rows before a gap may be those of another history, so the result ends there. */
  private AuditChain verifyRecord(
      Disk record,
      RestorePoint point,
      long firstRetainedSequence,
      ClusterConfig config,
      int partition)
      throws IOException {
    List<AuditFile> files = describeFiles(record);
    // A slow or failing archive makes the sequencers retain more than the configured size.
    long retainedBytes =
        files.stream()
            .filter(
                file ->
                    file.lastSequence() >= firstRetainedSequence
                        && file.firstSequence() <= point.getSequence())
            .mapToLong(AuditFile::length)
            .sum();
    AuditChain chain =
        new ChainVerifier(record)
            .verifyChain(
                files,
                point.getSequence(),
                point.getCheckpoint().logDigest(),
                Math.max(getRetainedBytes(config), retainedBytes - 1));
    Optional<String> gap =
        RequiredDays.describeGap(point, chain, record, new Cluster(backup, config), partition);
    if (gap.isPresent() && !acceptsAuditGap) {
      throw CommandException.forFailure(
          "in partition %d %s. To restore the state with only the later rows, add --accept-audit-gap"
              .formatted(partition, gap.get()));
    }
    return chain;
  }

  /**
   * Returns how much of earlier days the original's sequencers may not have archived yet. Without
   * those rows, no hash chain would lead from its archive to the restored record.
   */
  private static long getRetainedBytes(ClusterConfig config) {
    long retentionMib = config.limits().logRetentionMib();
    long maxMib = config.limits().auditRecordMib();
    return (maxMib == 0 ? retentionMib : Math.min(retentionMib, maxMib)) << 20;
  }

  /** An unreadable file is a gap, which matters only within the required days. */
  private static List<AuditFile> describeFiles(Disk record) throws IOException {
    List<AuditFile> files = new ArrayList<>();
    for (String name : record.listFiles().stream().filter(AuditFile::isRecordFile).toList()) {
      try (AuditFileReader reader = new AuditFileReader(record, name)) {
        Optional.ofNullable(reader.describeFile()).ifPresent(files::add);
      } catch (IOException e) {
        LOG.warn("Cannot read the backup's file {}: {}", name, e.getMessage());
      }
    }
    return files;
  }

  private void restoreSequencer(
      RestorePoint point, byte[] state, Disk record, AuditChain chain, Path dataDirectory)
      throws IOException {
    StableCheckpoint checkpoint = point.getCheckpoint();
    try (FileDisk disk = new FileDisk(dataDirectory)) {
      PreUpgradeFiles.markUpgraded(dataDirectory);
      LogDisks.formatAfter(disk, new Snapshot(checkpoint.index(), checkpoint.logDigest(), state));
      for (AuditFilePrefix part : chain.parts()) {
        part.copyFile(record, disk);
      }
      disk.syncDirectory();
    }
  }
}
