package dev.orderpipe.supervisor.process;

import dev.orderpipe.io.system.disk.Directories;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.node.OwnerFile;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A restored cluster uses generations again, and so the names of the original's directories. */
final class ForeignData {
  private static final Logger LOG = LoggerFactory.getLogger(ForeignData.class);

  private ForeignData() {}

  /** Renames another cluster's data in the directory of {@code node}, if that is a moved slot. */
  static void renameDirectory(Cluster cluster, NodeConfig node) throws IOException {
    Path directory = cluster.directory().getDataDirectory(node);
    if (node.generation() == 0 || !Files.isDirectory(directory)) {
      return;
    }
    Optional<String> clusterId;
    try (FileDisk disk = new FileDisk(directory)) {
      clusterId = new OwnerFile(disk, cluster.config(), node).findOtherClusterId();
    }
    if (clusterId.isPresent()) {
      Path target =
          directory.resolveSibling("cluster-" + clusterId.get() + "-" + node.getFileName());
      LOG.warn("{} belongs to another cluster; renaming it to {}", directory, target);
      Files.move(directory, target, StandardCopyOption.ATOMIC_MOVE);
      Directories.syncPath(cluster.directory().getDataRoot());
    }
  }
}
