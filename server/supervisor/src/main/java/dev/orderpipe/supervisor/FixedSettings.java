package dev.orderpipe.supervisor;

import dev.orderpipe.node.OwnerFile;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares {@code cluster.toml} with all data directories of this machine. An edit can rename the
 * nodes or move them to other machines, so a node's check of its own directory does not suffice.
 */
final class FixedSettings {
  private FixedSettings() {}

  /** Fails if a setting that the first start fixed has changed. */
  static void checkUnchanged(Cluster cluster) throws IOException {
    for (Map.Entry<Path, List<String>> owner : readOwners(cluster).entrySet()) {
      for (String expected : OwnerFile.formatFixedSettings(cluster.config())) {
        String key = expected.substring(0, expected.indexOf('=') + 1);
        for (String recorded : owner.getValue()) {
          if (recorded.startsWith(key) && !recorded.equals(expected)) {
            throw CommandException.forBadInput(
                ("%s has %s, but %s was written with %s. The first start fixed that setting, so"
                        + " restore it; nothing was changed")
                    .formatted(
                        cluster.directory().getConfigFile(), expected, owner.getKey(), recorded));
          }
        }
      }
    }
  }

  /** Fails if this machine has run a node that {@code cluster.toml} now has on another one. */
  static void checkNoMovedData(Cluster cluster) throws IOException {
    Set<Path> localDirectories =
        cluster.config().getNodes().stream()
            .filter(FixedSettings::isLocal)
            .map(cluster.directory()::getDataDirectory)
            .collect(Collectors.toSet());
    for (Path directory : readOwners(cluster).keySet()) {
      if (!localDirectories.contains(directory)) {
        throw CommandException.forFailure(
            directory
                + " holds data of this cluster, but cluster.toml has no such node on this machine."
                + " The cluster is not new, so nothing was formatted");
      }
    }
  }

  private static boolean isLocal(NodeConfig node) {
    return Ports.isLocal(node.address().getAddress());
  }

  /** Returns the recorded settings of each directory in which a node of this cluster has run. */
  private static Map<Path, List<String>> readOwners(Cluster cluster) throws IOException {
    Map<Path, List<String>> owners = new TreeMap<>();
    Path root = cluster.directory().getDataRoot();
    if (!Files.isReadable(root)) {
      return owners;
    }
    try (Stream<Path> directories = Files.list(root)) {
      for (Path directory : directories.toList()) {
        List<String> settings = readSettings(directory);
        if (settings.contains(OwnerFile.formatClusterId(cluster.config()))) {
          owners.put(directory, settings);
        }
      }
    }
    return owners;
  }

  /** Takes no lock, because the node may be running. */
  private static List<String> readSettings(Path dataDirectory) {
    try (InputStream input = Files.newInputStream(dataDirectory.resolve(OwnerFile.NAME))) {
      return OwnerFile.parseLines(input.readNBytes(OwnerFile.MAX_LENGTH));
    } catch (IOException _) {
      return List.of();
    }
  }
}
