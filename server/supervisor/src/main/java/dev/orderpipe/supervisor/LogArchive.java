package dev.orderpipe.supervisor;

import static dev.orderpipe.io.system.Directories.syncPath;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The copies of one sequencer's trimmed log segments, in a subdirectory of {@code root}. */
public record LogArchive(Path root, String nodeName) {
  private static final Logger LOG = LoggerFactory.getLogger(LogArchive.class);

  public static LogArchive of(ClusterDirectory directory, NodeConfig node) {
    return new LogArchive(directory.path().resolve("archive"), node.getFileName());
  }

  public static boolean isSegment(Path file) {
    return file.toString().endsWith(".segment");
  }

  /**
   * The operator enables the archive by creating its root, which may be a link or a mount point.
   */
  boolean isEnabled() {
    return Files.isDirectory(root) || Files.isSymbolicLink(root);
  }

  /** Returns the segments, oldest first. */
  public List<Path> listSegments() throws IOException {
    return FileTrees.listTree(root.resolve(nodeName)).stream()
        .filter(LogArchive::isSegment)
        .toList();
  }

  /** Returns when a copy of {@code segment} is durable. It never replaces a different copy. */
  void addSegment(Path segment) throws IOException {
    Path directory = root.resolve(nodeName);
    Path target = directory.resolve(segment.getFileName());
    if (Files.exists(target) && Files.mismatch(segment, target) < 0) {
      return;
    }
    if (listSegments().stream().anyMatch(archived -> archived.compareTo(target) >= 0)) {
      Path earlierLog = root.resolve(nodeName + "-until-" + System.currentTimeMillis());
      LOG.warn("The segment numbers have restarted; moving the older archive to {}", earlierLog);
      Files.move(directory, earlierLog);
    }
    Path partialCopy = Files.createDirectories(directory).resolve("copy.partial");
    syncPath(Files.copy(segment, partialCopy, REPLACE_EXISTING));
    Files.move(partialCopy, target, ATOMIC_MOVE);
    syncPath(directory);
    syncPath(root);
  }
}
