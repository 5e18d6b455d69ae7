package dev.orderpipe.supervisor;

import dev.orderpipe.io.system.Directories;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.recorder.store.RecordFile;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The permanent copies of one sequencer's audit files, in a subdirectory of {@code root}. */
public record AuditArchive(Path root, String nodeName) {
  /** The first sequence number, the length and, except in earlier releases, the cluster ID. */
  private static final Pattern COPY_NAME =
      Pattern.compile("audit-\\d+-\\d+(?:-(\\p{XDigit}{16}))?\\.record");

  /** At most 64 MB/s, which is five times what the record grows by at 400,000 requests/s. */
  private static final int STEP_BYTES = 256 << 10;

  private static final Duration STEP_PAUSE = Duration.ofMillis(4);

  public static AuditArchive of(ClusterDirectory directory, NodeConfig node) {
    return new AuditArchive(directory.path().resolve("archive"), node.getFileName());
  }

  public static boolean isCopy(String fileName) {
    return COPY_NAME.matcher(fileName).matches();
  }

  /** A restored cluster has another ID than its predecessor, whose archive it may continue. */
  public static OptionalLong findClusterId(String fileName) {
    Matcher name = COPY_NAME.matcher(fileName);
    return name.matches() && name.group(1) != null
        ? OptionalLong.of(HexFormat.fromHexDigitsToLong(name.group(1)))
        : OptionalLong.empty();
  }

  public Path getDirectory() {
    return root.resolve(nodeName);
  }

  /**
   * The operator enables the archive by creating its root, which may be a link or a mount point.
   */
  boolean isEnabled() {
    return Files.isDirectory(root) || Files.isSymbolicLink(root);
  }

  /**
   * Returns when a copy of {@code file} is durable. The copy's name includes its length, because a
   * refilled record can have another file that starts at the same sequence number.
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
                RecordFile.SUFFIX,
                "-"
                    + Files.size(file)
                    + "-"
                    + HexFormat.of().toHexDigits(clusterId)
                    + RecordFile.SUFFIX);
    Files.move(partialCopy, getDirectory().resolve(name), StandardCopyOption.ATOMIC_MOVE);
    Directories.syncPath(getDirectory());
  }
}
