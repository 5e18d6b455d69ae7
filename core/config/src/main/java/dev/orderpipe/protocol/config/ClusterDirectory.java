package dev.orderpipe.protocol.config;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.orderpipe.io.system.disk.Directories;
import dev.orderpipe.protocol.auth.KeyFiles;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.regex.Pattern;

/** The layout of a cluster directory. A client needs only its configuration and one key. */
public record ClusterDirectory(Path path) {
  private static final Pattern PARTITION_HEADER =
      Pattern.compile("(?m)^\\h*\\[\\[\\h*partition\\h*]]");

  public ClusterDirectory {
    path = path.toAbsolutePath().normalize();
  }

  /** Reads {@code cluster.toml}, and applies the replacements that this machine knows of. */
  public ClusterConfig readConfig() throws IOException {
    Path file = getConfigFile();
    try {
      return applyStoredSlotTables(
          ConfigParser.parseConfig(file.toString(), Files.readString(file)));
    } catch (NoSuchFileException _) {
      throw new ConfigException(
          file + " does not exist; create a cluster with: orderpipe init " + path);
    } catch (CharacterCodingException _) {
      throw new ConfigException(file + " is not UTF-8 text; save it with that encoding");
    }
  }

  public ClusterConfig applyStoredSlotTables(ClusterConfig config) {
    return StoredSlotTables.applyTables(config, getDataRoot());
  }

  /** Creates the configuration file, and fails if it exists. */
  public void writeConfig(ClusterConfig config) throws IOException {
    Files.writeString(
        getConfigFile(), ConfigFormatter.formatConfig(config), CREATE_NEW, WRITE, SYNC);
    Directories.syncPath(path);
  }

  /**
   * Appends the partitions of the splits that the configuration file lacks, and keeps its other
   * lines. Returns the number of partitions in the file.
   */
  public int appendSplits(ClusterConfig config) throws IOException {
    String text = Files.readString(getConfigFile());
    int storedCount = countPartitions(text);
    if (storedCount < config.getPartitionCount()) {
      replaceConfigText(extendText(text, config));
    }
    return Math.max(storedCount, config.getPartitionCount());
  }

  /** Returns the text of the configuration file, with exactly the partitions of {@code config}. */
  public String readConfigText(ClusterConfig config) throws IOException {
    String text = Files.readString(getConfigFile());
    return countPartitions(text) > config.getPartitionCount()
        ? ConfigFormatter.formatConfig(config)
        : extendText(text, config);
  }

  /** Parsing would look up host names, and a supervisor calls this every second. */
  private static int countPartitions(String text) {
    return (int) PARTITION_HEADER.matcher(text).results().count();
  }

  private String extendText(String text, ClusterConfig config) throws IOException {
    StringBuilder extended = new StringBuilder(text);
    for (int partition = countPartitions(text);
        partition < config.getPartitionCount();
        partition++) {
      extended.append(ConfigFormatter.formatPartition(config, partition));
    }
    if (!ConfigParser.parseConfig(getConfigFile().toString(), extended.toString())
        .getPartitionMap()
        .equals(config.getPartitionMap())) {
      throw new ConfigException(getConfigFile() + " has other partitions than the cluster");
    }
    return extended.toString();
  }

  /** Returns {@code known} unless a split has since added a partition to the configuration file. */
  public ClusterConfig readConfigIfSplit(ClusterConfig known) throws IOException {
    return countPartitions(Files.readString(getConfigFile())) > known.getPartitionCount()
        ? readConfig()
        : known;
  }

  /** Replaces the configuration file atomically, and keeps its permissions. */
  public void replaceConfigText(String text) throws IOException {
    Path temporary = path.resolve("cluster.toml.tmp");
    Files.copy(
        getConfigFile(),
        temporary,
        StandardCopyOption.COPY_ATTRIBUTES,
        StandardCopyOption.REPLACE_EXISTING);
    Files.writeString(temporary, text);
    Directories.syncPath(temporary);
    Files.move(temporary, getConfigFile(), StandardCopyOption.ATOMIC_MOVE);
    Directories.syncPath(path);
  }

  public Path getConfigFile() {
    return path.resolve("cluster.toml");
  }

  public KeyFiles getKeyFiles() {
    return new KeyFiles(path);
  }

  public Path getDataDirectory(NodeConfig node) {
    return getDataRoot().resolve(node.getFileName());
  }

  public Path getDataRoot() {
    return path.resolve("data");
  }

  /** Returns the directory of the diagnostic logs, not of the replicated log. */
  public Path getLogDirectory() {
    return path.resolve("logs");
  }

  /** Returns the directory of the files that describe running processes. */
  public Path getRunDirectory() {
    return path.resolve("run");
  }
}
