package dev.orderpipe.backup;

import dev.orderpipe.consensus.store.LogDisks;
import dev.orderpipe.consensus.store.Snapshot;
import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.control.state.StableCheckpoint;
import dev.orderpipe.io.system.Directories;
import dev.orderpipe.io.system.FileDisk;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.recorder.store.RecordFile;
import dev.orderpipe.recorder.store.RecordStore;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.PreUpgradeFiles;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/** Builds a new cluster, with a new ID and new keys, from a backup. */
public final class Restore {
  private static final Pattern CLUSTER_ID = Pattern.compile("(?m)^\\h*cluster_id\\h*=.*");

  private Restore() {}

  /** Creates {@code directory}, which appears only once it is complete. */
  public static List<BackupSummary> restoreCluster(Path backup, Path directory) throws IOException {
    ClusterConfig original = new ClusterDirectory(backup).readConfig();
    if (!FileTrees.listFiles(directory, "*").isEmpty()) {
      throw CommandException.forBadInput(directory + " is not empty");
    }
    Path parent = Objects.requireNonNull(directory.getParent());
    Directories.createDurably(parent);
    Path staging = Files.createTempDirectory(parent, directory.getFileName() + ".incomplete-");
    try {
      ConfigurationCopy.copyConfiguration(backup, staging, _ -> {});
      Cluster cluster = createIdentity(new ClusterDirectory(staging), original);
      List<BackupSummary> summaries = new ArrayList<>();
      for (int partition = 0; partition < original.getPartitionCount(); partition++) {
        try (PartitionBackup source = new PartitionBackup(backup, partition)) {
          summaries.add(restorePartition(source, cluster, partition));
        }
      }
      PreUpgradeCopy.copyFiles(
          cluster.config().getNodes(), new ClusterDirectory(backup), cluster.directory());
      Files.move(staging, directory, StandardCopyOption.ATOMIC_MOVE);
      Directories.syncPath(parent);
      return summaries;
    } finally {
      FileTrees.deleteTree(staging);
    }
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

  private static BackupSummary restorePartition(
      PartitionBackup source, Cluster cluster, int partition) throws IOException {
    RestorePoint point = source.readRestorePoint();
    RecordStore record = source.openRecord();
    RecentRecord.verifyFiles(record, point);
    for (NodeId id : NodeId.ALL) {
      Path dataDirectory =
          cluster.directory().getDataDirectory(cluster.config().getNode(partition, id));
      if (id.role() == Role.SEQUENCER) {
        restoreSequencer(source, point, record, dataDirectory);
      } else {
        PartitionBackup.installSnapshot(source.getDisk(id.role()), point, id.role(), dataDirectory);
      }
    }
    return BackupSummary.create(partition, point, record);
  }

  private static void restoreSequencer(
      PartitionBackup source, RestorePoint point, RecordStore record, Path dataDirectory)
      throws IOException {
    StableCheckpoint checkpoint = point.getCheckpoint();
    try (FileDisk disk = new FileDisk(dataDirectory)) {
      PreUpgradeFiles.markUpgraded(dataDirectory);
      LogDisks.formatAfter(
          disk, new Snapshot(checkpoint.index(), checkpoint.logDigest(), point.getEncodedState()));
      for (RecordFile file : RecentRecord.listFiles(record, point)) {
        Directories.syncPath(
            Files.copy(
                source.getDirectory(Role.SEQUENCER).resolve(file.name()),
                dataDirectory.resolve(file.name())));
      }
      RecordStore.open(disk, checkpoint.index()); // Cuts what an interrupted backup has added.
      disk.syncDirectory();
    }
  }
}
