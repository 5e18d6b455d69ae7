package dev.orderpipe.audit;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.recorder.store.RecordFile;
import dev.orderpipe.supervisor.AuditArchive;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.PreUpgradeFiles;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** The files of one partition on this machine, with those of {@code sequencers} only. */
public record LocalFiles(Cluster cluster, int partition, List<NodeConfig> sequencers) {
  private static final String RECORD_GLOB = RecordFile.PREFIX + "*" + RecordFile.SUFFIX;
  private static final String SEGMENT_GLOB = "*.segment";

  /** Selects the sequencers that {@code filter} accepts. */
  static LocalFiles of(Cluster cluster, int partition, Predicate<NodeConfig> filter) {
    List<NodeConfig> all = new LocalFiles(cluster, partition, List.of()).listNodes(Role.SEQUENCER);
    return new LocalFiles(cluster, partition, all.stream().filter(filter).toList());
  }

  boolean isEmpty() throws IOException {
    return listRecordFiles().isEmpty()
        && listPreUpgradeSegments().isEmpty()
        && listCurrentSegments().isEmpty()
        && listRunningSequencers().isEmpty();
  }

  List<NodeConfig> listRunningSequencers() throws IOException {
    List<NodeConfig> running = new ArrayList<>();
    for (NodeConfig node : sequencers) {
      if (isRunning(node)) {
        running.add(node);
      }
    }
    return running;
  }

  /** Returns the files of the audit record, grouped by directory. */
  List<List<Path>> listRecordFiles() throws IOException {
    List<Path> directories = new ArrayList<>();
    for (NodeConfig node : sequencers) {
      directories.add(getDataDirectory(node));
      directories.add(AuditArchive.of(cluster.directory(), node).getDirectory());
    }
    return listByDirectory(directories, RECORD_GLOB);
  }

  /**
   * Returns at most one group: if no sequencer runs, the segments of the log that this release
   * wrote last.
   */
  List<List<Path>> listCurrentSegments() throws IOException {
    return listNewestLog(PreUpgradeFiles::isUpgraded);
  }

  /** Returns the log segments of earlier releases, grouped by directory. */
  List<List<Path>> listPreUpgradeSegments() throws IOException {
    List<Path> directories = new ArrayList<>();
    for (NodeConfig node : sequencers) {
      Path archive = AuditArchive.of(cluster.directory(), node).root();
      // Earlier releases renamed a node's archive after a failed copy, or the loss of its disk.
      directories.addAll(FileTrees.listFiles(archive, node.getFileName() + "{,-until-*}"));
      directories.add(PreUpgradeFiles.getDirectory(getDataDirectory(node)));
    }
    List<List<Path>> segments = listByDirectory(directories, SEGMENT_GLOB);
    segments.addAll(listNewestLog(directory -> !PreUpgradeFiles.isUpgraded(directory)));
    return segments;
  }

  private List<List<Path>> listNewestLog(Predicate<Path> filter) throws IOException {
    if (!listRunningSequencers().isEmpty()) {
      return List.of();
    }
    List<Path> directories =
        sequencers.stream().map(this::getDataDirectory).filter(filter).toList();
    return listByDirectory(directories, SEGMENT_GLOB).stream()
        .max(Comparator.comparingLong(LocalFiles::getLastModifiedMs))
        .stream()
        .toList();
  }

  /**
   * Omits the files that a running node may delete. The others are named by their content, so those
   * of several replicas can be combined.
   */
  public List<Path> listSnapshotFiles(Role stage) throws IOException {
    List<Path> directories = new ArrayList<>();
    for (NodeConfig node : listNodes(stage)) {
      directories.add(PreUpgradeFiles.getDirectory(getDataDirectory(node)));
      if (!isRunning(node)) {
        directories.add(getDataDirectory(node));
      }
    }
    return listByDirectory(directories, "*.{manifest,data}").stream()
        .flatMap(List::stream)
        .toList();
  }

  /** Returns the current occupants, and all that they may have replaced. */
  private List<NodeConfig> listNodes(Role role) {
    List<NodeConfig> nodes = new ArrayList<>();
    for (NodeId id : NodeId.getGroup(role)) {
      NodeConfig current = cluster.config().getNode(partition, id);
      for (int generation = 0; generation <= current.generation(); generation++) {
        nodes.add(new NodeConfig(current.name(), partition, id, current.address(), generation));
      }
    }
    return nodes;
  }

  private boolean isRunning(NodeConfig node) throws IOException {
    return cluster.getPidFile(node).findOwner().isPresent();
  }

  private Path getDataDirectory(NodeConfig node) {
    return cluster.directory().getDataDirectory(node);
  }

  private static long getLastModifiedMs(List<Path> files) {
    return files.stream().mapToLong(file -> file.toFile().lastModified()).max().orElseThrow();
  }

  private static List<List<Path>> listByDirectory(List<Path> directories, String glob)
      throws IOException {
    List<List<Path>> groups = new ArrayList<>();
    for (Path directory : directories) {
      groups.add(FileTrees.listFiles(directory, glob));
    }
    groups.removeIf(List::isEmpty);
    return groups;
  }
}
