package dev.orderpipe.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.protocol.Checksums;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Records which node uses a data directory, and the settings that its data depends on. It guards
 * against operator errors only, so a missing, unreadable or corrupt file is replaced.
 */
public final class OwnerFile {
  public static final String NAME = "owner-info";
  public static final int MAX_LENGTH = 4096;
  private static final int SETTING_COUNT = 6;

  /** The log holds these settings, and {@code resize} changes them. */
  private static final Pattern INITIAL_SETTING = Pattern.compile("(accounts|max_open_orders) = .*");

  private final Disk disk;
  private final NodeConfig node;
  private final List<String> expectedLines;

  public OwnerFile(Disk disk, ClusterConfig cluster, NodeConfig node) {
    this.disk = disk;
    this.node = node;
    expectedLines =
        List.of(
            formatClusterId(cluster),
            formatPartitionCount(cluster),
            "node = " + node.name(),
            "accounts = " + cluster.accountCount(),
            formatDatagramBytes(cluster),
            "max_open_orders = " + cluster.limits().maxOpenOrders());
  }

  public static String formatClusterId(ClusterConfig cluster) {
    return "cluster_id = " + HexFormat.of().toHexDigits(cluster.getSiteId());
  }

  /** Returns the lines that all nodes of {@code cluster} record, and that may never change. */
  public static List<String> formatFixedSettings(ClusterConfig cluster) {
    return List.of(formatPartitionCount(cluster), formatDatagramBytes(cluster));
  }

  /** Returns the recorded cluster ID, in hexadecimal, if it is not that of this cluster. */
  public Optional<String> findOtherClusterId() throws IOException {
    return readLines().stream()
        .findFirst()
        .filter(line -> !line.equals(expectedLines.getFirst()))
        .map(line -> line.substring(line.lastIndexOf(' ') + 1));
  }

  void checkOwner() throws IOException {
    List<String> lines = readLines();
    for (int i = 0; i < lines.size(); i++) {
      if (!lines.get(i).equals(expectedLines.get(i))
          && !INITIAL_SETTING.matcher(lines.get(i)).matches()) {
        throw new IOException(
            "the data directory of %s was written with %s, and cannot be used with %s"
                .formatted(node.name(), lines.get(i), expectedLines.get(i)));
      }
    }
  }

  /** Checks the owner, and records this node if there is none. */
  public void claimDisk() throws IOException {
    checkOwner();
    if (readLines().isEmpty()) {
      String text = String.join("\n", expectedLines) + "\n" + formatChecksum(expectedLines) + "\n";
      try (DiskFile file = disk.open(NAME, Disk.Mode.WRITE)) {
        file.truncate(0);
        file.write(0, text.getBytes(US_ASCII), 0, text.length());
        file.sync();
      }
      disk.syncDirectory();
    }
  }

  /** Returns the recorded settings, or none if the file is missing, unreadable or corrupt. */
  private List<String> readLines() throws IOException {
    try {
      return parseLines(disk.readFileIfExists(NAME, MAX_LENGTH).orElse(new byte[0]));
    } catch (IOException _) {
      return List.of();
    }
  }

  /** Returns the settings in the {@code content} of a file, or none if it is corrupt. */
  public static List<String> parseLines(byte[] content) {
    List<String> lines = new String(content, US_ASCII).lines().toList();
    if (lines.size() != SETTING_COUNT + 1) {
      return List.of();
    }
    List<String> settings = lines.subList(0, SETTING_COUNT);
    return lines.getLast().equals(formatChecksum(settings)) ? settings : List.of();
  }

  private static String formatPartitionCount(ClusterConfig cluster) {
    return "partitions = " + cluster.getPartitionMap().getInitialCount();
  }

  private static String formatDatagramBytes(ClusterConfig cluster) {
    return "datagram_bytes = " + cluster.datagramBytes();
  }

  private static String formatChecksum(List<String> lines) {
    byte[] bytes = String.join("\n", lines).getBytes(US_ASCII);
    return "checksum = " + Integer.toUnsignedString(Checksums.computeCrc32c(bytes, bytes.length));
  }
}
