package dev.orderpipe.backup;

import dev.orderpipe.io.system.Directories;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.Consumer;

/** The configuration in a backup directory: {@code cluster.toml} and the clients, but no key. */
final class ConfigurationCopy {
  private static final String CLIENTS = "clients";
  private static final String CLIENT_GLOB = "*.json";

  private ConfigurationCopy() {}

  /** Fails unless {@code backup} is empty or a backup of {@code cluster}. */
  static void checkOwner(Path backup, Cluster cluster) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(backup);
    if (!FileTrees.listFiles(backup, "*").stream().allMatch(file -> file.endsWith("lost+found"))
        && (!Files.exists(directory.getConfigFile())
            || Files.exists(directory.getKeyFiles().getNodeKeyFile())
            || directory.readConfig().clusterId() != cluster.config().clusterId())) {
      throw CommandException.forBadInput(backup + " is neither empty nor a backup of this cluster");
    }
  }

  /**
   * Replaces each file atomically. A {@code source} without a client directory knows nothing about
   * the clients, so it leaves those of {@code target} unchanged.
   */
  static void copyConfiguration(Path source, Path target, Consumer<String> report)
      throws IOException {
    Directories.createDurably(target);
    replaceFile(new ClusterDirectory(source).getConfigFile(), target);
    if (Files.isDirectory(source.resolve(CLIENTS))) {
      copyClients(source.resolve(CLIENTS), target.resolve(CLIENTS), report);
    } else if (Files.exists(target.resolve(CLIENTS))) {
      report.accept(
          source.resolve(CLIENTS) + " does not exist, so the backup keeps its earlier clients.");
    }
    Directories.syncPath(target);
  }

  /** Deleting its file revokes a client. Its copy gets a name that a restore ignores. */
  private static void copyClients(Path source, Path target, Consumer<String> report)
      throws IOException {
    for (Path file : FileTrees.listFiles(source, CLIENT_GLOB)) {
      // Only with a file: in a restored cluster, an empty directory would revoke all later clients.
      Directories.createDurably(target);
      replaceFile(file, target);
    }
    for (Path file : FileTrees.listFiles(target, CLIENT_GLOB)) {
      if (Files.notExists(source.resolve(file.getFileName()))) {
        Path revokedFile = target.resolve(file.getFileName() + ".revoked");
        Files.move(file, revokedFile, StandardCopyOption.ATOMIC_MOVE);
        report.accept(
            source + " lacks " + file.getFileName() + ", so a restore omits that client.");
      }
    }
    if (Files.exists(target)) {
      Directories.syncPath(target);
    }
  }

  private static void replaceFile(Path file, Path directory) throws IOException {
    Path temporary = directory.resolve("copy.tmp");
    Directories.syncPath(Files.write(temporary, Files.readAllBytes(file)));
    Files.move(temporary, directory.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
  }
}
