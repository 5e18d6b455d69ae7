package dev.orderpipe.supervisor.storage;

import dev.orderpipe.io.system.disk.Directories;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/**
 * The log and snapshots of a release that kept no audit record. Its audit rows can only be
 * recomputed from them, so a node sets them aside before it first reuses or deletes one.
 */
public final class PreUpgradeFiles {
  private static final String MARKER_NAME = ".has-audit-record";

  private PreUpgradeFiles() {}

  public static Path getDirectory(Path dataDirectory) {
    return dataDirectory.resolve("pre-upgrade");
  }

  /** Returns false while only a release without an audit record has written the directory. */
  public static boolean isUpgraded(Path dataDirectory) {
    return Files.exists(dataDirectory.resolve(MARKER_NAME));
  }

  /** Declares that no file in {@code dataDirectory} needs to be set aside. */
  public static void markUpgraded(Path dataDirectory) throws IOException {
    Files.write(dataDirectory.resolve(MARKER_NAME), new byte[0]);
    Directories.syncPath(dataDirectory);
  }

  /**
   * Acts once per directory, and starts anew after a crash. The caller holds the directory's lock.
   */
  public static void preserveFiles(Path dataDirectory) throws IOException {
    if (isUpgraded(dataDirectory)) {
      return;
    }
    Path directory = getDirectory(dataDirectory);
    List<Path> files = FileTrees.listFiles(dataDirectory, "*.{segment,manifest,data}");
    if (!files.isEmpty() && !Files.exists(directory)) {
      Path partialDirectory = dataDirectory.resolve("pre-upgrade.incomplete");
      FileTrees.deleteTree(partialDirectory);
      Files.createDirectory(partialDirectory);
      for (Path file : files) {
        preserveFile(file, partialDirectory.resolve(file.getFileName()));
      }
      Directories.syncPath(partialDirectory);
      Files.move(partialDirectory, directory, StandardCopyOption.ATOMIC_MOVE);
      Directories.syncPath(dataDirectory);
    }
    markUpgraded(dataDirectory);
  }

  /** Segments are overwritten, whereas snapshot files never change. */
  private static void preserveFile(Path file, Path target) throws IOException {
    if (file.toString().endsWith(".segment")) {
      Directories.syncPath(Files.copy(file, target));
    } else {
      Files.createLink(target, file);
    }
  }
}
