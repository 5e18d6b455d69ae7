package dev.orderpipe.protocol.config;

import dev.orderpipe.protocol.slot.SlotTableFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the slot tables that the nodes and supervisors of this machine have stored. */
final class StoredSlotTables {
  private static final Logger LOG = LoggerFactory.getLogger(StoredSlotTables.class);
  private static final Pattern FILE_NAME =
      Pattern.compile(SlotTableFile.NAME_PREFIX + "(\\d{1,4})");

  private ClusterConfig config;

  private StoredSlotTables(ClusterConfig config) {
    this.config = config;
  }

  /** Returns {@code config} with the newest tables in the subdirectories of {@code dataRoot}. */
  static ClusterConfig applyTables(ClusterConfig config, Path dataRoot) {
    StoredSlotTables tables = new StoredSlotTables(config);
    listEntries(dataRoot).forEach(directory -> listEntries(directory).forEach(tables::applyFile));
    return tables.config;
  }

  private void applyFile(Path file) {
    Matcher name = FILE_NAME.matcher(file.getFileName().toString());
    int partition = name.matches() ? Integer.parseInt(name.group(1)) : Integer.MAX_VALUE;
    if (partition >= config.getPartitionCount()) {
      return;
    }
    try {
      new SlotTableFile(config.getSiteId(), partition)
          .decodeTable(Files.readAllBytes(file))
          .ifPresent(table -> config = config.withSlotTable(partition, table));
    } catch (IOException e) {
      LOG.debug("Cannot read {}: {}", file, e.toString());
    }
  }

  /** A client may lack access to the data directories. It then gets the tables from the nodes. */
  private static List<Path> listEntries(Path directory) {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.toList();
    } catch (IOException | UncheckedIOException _) {
      return List.of();
    }
  }
}
