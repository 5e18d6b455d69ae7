package dev.orderpipe.backup;

import dev.orderpipe.io.system.disk.Directories;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.storage.PreUpgradeFiles;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** Copies the files from which the audit recomputes the rows of an earlier release. */
final class PreUpgradeCopy {
  private PreUpgradeCopy() {}

  /** Adds the files of {@code nodes} that {@code target} lacks; they never change. */
  static void copyFiles(List<NodeConfig> nodes, ClusterDirectory source, ClusterDirectory target)
      throws IOException {
    copyFiles(nodes, source, target, /* comparesContent= */ false);
  }

  /** Also replaces the copies that differ from their source. Returns whether it copied a file. */
  static boolean repairFiles(
      List<NodeConfig> nodes, ClusterDirectory source, ClusterDirectory target) throws IOException {
    return copyFiles(nodes, source, target, /* comparesContent= */ true);
  }

  private static boolean copyFiles(
      List<NodeConfig> nodes,
      ClusterDirectory source,
      ClusterDirectory target,
      boolean comparesContent)
      throws IOException {
    boolean hasCopied = false;
    for (NodeConfig node : nodes) {
      Path sourceDirectory = PreUpgradeFiles.getDirectory(source.getDataDirectory(node));
      Path targetDirectory = getCopyDirectory(target, node);
      for (Path file : FileTrees.listFiles(sourceDirectory, "*")) {
        Path copy = targetDirectory.resolve(file.getFileName());
        if (!Files.exists(copy) || (comparesContent && Files.mismatch(file, copy) != -1)) {
          copyFile(file, targetDirectory);
          hasCopied = true;
        }
      }
    }
    return hasCopied;
  }

  /** A restored node has generation 0, so its directory has the node's name. */
  private static Path getCopyDirectory(ClusterDirectory target, NodeConfig node) {
    return PreUpgradeFiles.getDirectory(target.getDataRoot().resolve(node.name()));
  }

  private static void copyFile(Path file, Path directory) throws IOException {
    Directories.createDurably(directory);
    Path temporary = directory.resolveSibling("copy.tmp");
    Directories.syncPath(Files.copy(file, temporary, StandardCopyOption.REPLACE_EXISTING));
    if (Files.mismatch(file, temporary) != -1) {
      throw new IOException("the copy of " + file + " is corrupt when read back");
    }
    Files.move(temporary, directory.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
    Directories.syncPath(directory);
  }
}
