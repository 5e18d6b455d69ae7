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

/** The configuration in a backup directory: {@code cluster.toml} and the clients, but no key. */
final class ConfigurationCopy {
  private static final String CLIENTS = "clients";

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

  /** Replaces each file atomically, and removes the clients that {@code source} no longer has. */
  static void copyConfiguration(Path source, Path target) throws IOException {
    Path clients = target.resolve(CLIENTS);
    Directories.createDurably(target);
    replaceFile(new ClusterDirectory(source).getConfigFile(), target);
    Directories.createDurably(clients);
    for (Path file : FileTrees.listFiles(source.resolve(CLIENTS), "*.json")) {
      replaceFile(file, clients);
    }
    for (Path file : FileTrees.listFiles(clients, "*.json")) {
      if (!Files.exists(source.resolve(CLIENTS).resolve(file.getFileName()))) {
        Files.delete(file);
      }
    }
    Directories.syncPath(clients);
    Directories.syncPath(target);
  }

  private static void replaceFile(Path file, Path directory) throws IOException {
    Path temporary = directory.resolve("copy.tmp");
    Directories.syncPath(Files.write(temporary, Files.readAllBytes(file)));
    Files.move(temporary, directory.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
  }
}
