package dev.orderpipe.audit;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.LogArchive;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The files of one partition that are on this machine. */
public record LocalFiles(Cluster cluster, int partition) {
  /** Returns the sequencer that wrote its log last. */
  public Optional<NodeConfig> findNewestSequencer() throws IOException {
    NodeConfig newest = null;
    long newestTimeMs = 0;
    for (NodeConfig node : getNodes(Role.SEQUENCER)) {
      for (Path segment : listFiles(node, "*.segment")) {
        if (segment.toFile().lastModified() > newestTimeMs) {
          newest = node;
          newestTimeMs = segment.toFile().lastModified();
        }
      }
    }
    return Optional.ofNullable(newest);
  }

  List<Path> listSegments(NodeConfig sequencer) throws IOException {
    List<Path> segments = listFiles(sequencer, "*.segment");
    segments.addAll(LogArchive.of(cluster.directory(), sequencer).listSegments());
    return segments;
  }

  /** Snapshot files are named by their content, so those of several replicas can be combined. */
  List<Path> listSnapshotFiles(Role stage) throws IOException {
    List<Path> files = new ArrayList<>();
    for (NodeConfig node : getNodes(stage)) {
      files.addAll(listFiles(node, "*.{manifest,data}"));
    }
    return files;
  }

  /** Returns the current occupants, and the replaced ones that have a data directory here. */
  public List<NodeConfig> getNodes(Role role) {
    List<NodeConfig> nodes = new ArrayList<>();
    for (NodeId id : NodeId.getGroup(role)) {
      NodeConfig current = cluster.config().getNode(partition, id);
      for (int generation = 0; generation < current.generation(); generation++) {
        NodeConfig earlier =
            new NodeConfig(current.name(), partition, id, current.address(), generation);
        if (Files.isDirectory(cluster.directory().getDataDirectory(earlier))) {
          nodes.add(earlier);
        }
      }
      nodes.add(current);
    }
    return nodes;
  }

  private List<Path> listFiles(NodeConfig node, String glob) throws IOException {
    Path directory = cluster.directory().getDataDirectory(node);
    List<Path> files = new ArrayList<>();
    if (Files.isDirectory(directory)) {
      try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, glob)) {
        entries.forEach(files::add);
      }
    }
    return files;
  }
}
