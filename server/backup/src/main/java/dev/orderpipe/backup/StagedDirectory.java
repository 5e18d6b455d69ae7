package dev.orderpipe.backup;

import dev.orderpipe.io.system.disk.Directories;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/** Creates a cluster directory that has its {@code cluster.toml} only once it is complete. */
final class StagedDirectory {
  private static final String STAGED_PREFIX = "cluster-";

  /**
   * Fills {@code staged}. It may keep temporary files, which are then deleted, in {@code scratch}.
   */
  interface Builder {
    void buildCluster(ClusterDirectory staged, Path scratch) throws IOException;
  }

  private StagedDirectory() {}

  /**
   * Fails unless {@code directory} is empty. {@code suffix} ends the name of the temporary
   * directory.
   */
  static void createDirectory(Path directory, String suffix, Builder builder) throws IOException {
    // An existing directory may be a link or a mount point, which a rename cannot replace.
    Path parent =
        Files.isDirectory(directory) ? directory : Objects.requireNonNull(directory.getParent());
    Path staging = parent.resolve(directory.getFileName() + suffix);
    if (!FileTrees.listFiles(directory, "*").stream()
        .allMatch(file -> file.endsWith("lost+found") || file.equals(staging))) {
      throw CommandException.forBadInput(directory + " is not empty");
    }
    try (Closeable _ = new FileDisk(staging)) {
      try {
        installCluster(builder, staging, directory);
      } finally {
        FileTrees.deleteTree(staging);
      }
    }
    Directories.syncPath(parent);
  }

  /** The caller has locked {@code staging}, so any cluster in it is that of a killed command. */
  private static void installCluster(Builder builder, Path staging, Path directory)
      throws IOException {
    for (Path incomplete : FileTrees.listFiles(staging, STAGED_PREFIX + "*")) {
      FileTrees.deleteTree(incomplete);
    }
    Path staged = Files.createTempDirectory(staging, STAGED_PREFIX);
    builder.buildCluster(new ClusterDirectory(staged), staging.resolve(STAGED_PREFIX + "scratch"));
    if (staging.startsWith(directory)) {
      moveEntries(staged, directory);
    } else {
      Files.move(staged, directory, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  /** Moves {@code cluster.toml} last, because no command accepts a directory without it. */
  private static void moveEntries(Path source, Path target) throws IOException {
    Path config = new ClusterDirectory(source).getConfigFile();
    for (Path entry : FileTrees.listFiles(source, "*")) {
      if (!entry.endsWith(config.getFileName())) {
        Files.move(entry, target.resolve(entry.getFileName()), StandardCopyOption.ATOMIC_MOVE);
      }
    }
    Directories.syncPath(target);
    Files.move(config, target.resolve(config.getFileName()), StandardCopyOption.ATOMIC_MOVE);
  }
}
