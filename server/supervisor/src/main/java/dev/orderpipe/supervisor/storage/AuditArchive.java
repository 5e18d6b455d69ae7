package dev.orderpipe.supervisor.storage;

import dev.orderpipe.io.system.disk.Directories;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.recorder.store.AuditFile;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HexFormat;

/** The permanent copies of one sequencer's audit files, in a subdirectory of {@code root}. */
public record AuditArchive(Path root, String nodeName) {
  /** At most 64 MB/s, which is five times what the record grows by at 400,000 requests/s. */
  private static final int STEP_BYTES = 256 << 10;

  private static final Duration STEP_PAUSE = Duration.ofMillis(4);

  public static AuditArchive of(ClusterDirectory directory, NodeConfig node) {
    return new AuditArchive(directory.path().resolve("archive"), node.getFileName());
  }

  public Path getDirectory() {
    return root.resolve(nodeName);
  }

  /**
   * The operator enables the archive by creating its root, which may be a link or a mount point.
   */
  public boolean isEnabled() {
    return Files.isDirectory(root) || Files.isSymbolicLink(root);
  }

  /**
   * Returns when a copy of {@code file} is durable. The copy's name includes its length, because a
   * backfilled record can have another file that starts at the same sequence number, and {@code
   * clusterId}, because so can a restored cluster.
   */
  void addFile(Path file, long clusterId) throws IOException {
    Path partialCopy = getDirectory().resolve("copy.partial");
    Directories.createDurably(getDirectory());
    try (FileChannel source = FileChannel.open(file);
        FileChannel target =
            FileChannel.open(
                partialCopy,
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.WRITE)) {
      while (target.position() < source.size()) {
        source.transferTo(target.position(), STEP_BYTES, target);
        target.force(/* metaData= */ false);
        Polling.sleep(STEP_PAUSE);
      }
    }
    String name =
        String.valueOf(file.getFileName())
            .replace(
                AuditFile.SUFFIX,
                "-"
                    + Files.size(file)
                    + "-"
                    + HexFormat.of().toHexDigits(clusterId)
                    + AuditFile.SUFFIX);
    Files.move(partialCopy, getDirectory().resolve(name), StandardCopyOption.ATOMIC_MOVE);
    Directories.syncPath(getDirectory());
  }
}
