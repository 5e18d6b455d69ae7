package dev.orderpipe.backup;

import dev.orderpipe.io.system.disk.Directories;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** The configuration in a backup directory: {@code cluster.toml} and the clients, but no key. */
final class ConfigurationCopy {
  private static final String TEMPORARY_NAME = "copy.tmp";

  /** What a new file system has, and what a first backup leaves if it is killed at its start. */
  private static final Set<String> IGNORED_NAMES = Set.of("lost+found", ".lock", TEMPORARY_NAME);

  private ConfigurationCopy() {}

  /** Fails unless {@code backup} is empty or a backup of the cluster with {@code clusterId}. */
  static void checkOwner(Path backup, long clusterId) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(backup);
    Path firstPartition = PartitionBackup.getPartitionDirectory(backup, 0);
    boolean isEmpty =
        FileTrees.listFiles(firstPartition, "*").isEmpty()
            && FileTrees.listFiles(backup, "*").stream()
                .allMatch(
                    file ->
                        file.equals(firstPartition)
                            || IGNORED_NAMES.contains(file.getFileName().toString()));
    // The directory of a node or a gateway has keys, and no partition.
    if (!isEmpty
        && (!Files.exists(directory.getConfigFile())
            || !Files.isDirectory(firstPartition)
            || Files.exists(backup.resolve("keys"))
            || directory.readConfig().clusterId() != clusterId)) {
      throw CommandException.forBadInput(backup + " is neither empty nor a backup of this cluster");
    }
  }

  /** Excludes other commands from {@code backup}, which it creates if necessary. */
  static Closeable lockBackup(Path backup) throws IOException {
    return new FileDisk(backup);
  }

  /**
   * Replaces the {@code cluster.toml} of {@code backup} atomically, by one with all known splits.
   */
  static void saveConfiguration(Cluster cluster, Path backup) throws IOException {
    Directories.createDurably(PartitionBackup.getPartitionDirectory(backup, 0));
    writeFile(
        new ClusterDirectory(backup).getConfigFile(),
        cluster.directory().readConfigText(cluster.config()).getBytes(StandardCharsets.UTF_8));
  }

  static void restoreConfiguration(Path backup, Path cluster, Consumer<String> report)
      throws IOException {
    replaceFile(new ClusterDirectory(backup).getConfigFile(), cluster);
    ClientCopy.restoreClients(backup, cluster, report);
  }

  /** Copies {@code file} into {@code directory}, atomically and durably. */
  static void replaceFile(Path file, Path directory) throws IOException {
    writeFile(directory.resolve(file.getFileName()), Files.readAllBytes(file));
  }

  /** Replaces {@code file} atomically and durably. */
  static void writeFile(Path file, byte[] content) throws IOException {
    Path directory = Objects.requireNonNull(file.getParent());
    Path temporary = directory.resolve(TEMPORARY_NAME);
    Directories.syncPath(Files.write(temporary, content));
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    Directories.syncPath(directory);
  }
}
