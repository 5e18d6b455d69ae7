package dev.orderpipe.audit;

import dev.orderpipe.io.Disk;
import dev.orderpipe.node.OwnerFile;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.recorder.store.AuditFile;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.storage.AuditArchive;
import dev.orderpipe.supervisor.storage.PreUpgradeFiles;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The files of one partition on this machine, with those of {@code sequencers} only. */
public record LocalFiles(Cluster cluster, int partition, List<NodeConfig> sequencers) {
  private static final String RECORD_GLOB = AuditFile.PREFIX + "*" + AuditFile.SUFFIX;
  private static final String SEGMENT_GLOB = "*.segment";

  /** A log has no segment before its first start. */
  private static final String LOG_GLOB = "log-*";

  /** Selects the sequencers that {@code filter} accepts. */
  static LocalFiles of(Cluster cluster, int partition, Predicate<NodeConfig> filter) {
    List<NodeConfig> all = new LocalFiles(cluster, partition, List.of()).listNodes(Role.SEQUENCER);
    return new LocalFiles(cluster, partition, all.stream().filter(filter).toList());
  }

  boolean isEmpty() throws IOException {
    return listRecordFiles(/* isArchived= */ false).isEmpty()
        && listRecordFiles(/* isArchived= */ true).isEmpty()
        && listArchivedSegments().isEmpty()
        && listPreUpgradeSegments().isEmpty()
        && listByDirectory(listDataDirectories(), SEGMENT_GLOB).isEmpty()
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
  List<List<Path>> listRecordFiles(boolean isArchived) throws IOException {
    return listByDirectory(
        isArchived ? listArchiveDirectories() : listDataDirectories(), RECORD_GLOB);
  }

  /** Returns the segments that no process changes, of all current sequencers, grouped by log. */
  List<List<Path>> listClosedLogs() throws IOException {
    List<Path> directories = new ArrayList<>();
    for (NodeConfig node : omitForeignData(listNodes(Role.SEQUENCER))) {
      directories.add(PreUpgradeFiles.getDirectory(getDataDirectory(node)));
      if (isCurrentInstance(node) && !isRunning(node)) {
        directories.add(getDataDirectory(node));
      }
    }
    return listByDirectory(directories, SEGMENT_GLOB);
  }

  /** Returns the sequencers, selected or not, that have a log here and do not run. */
  List<NodeConfig> listStoppedSequencers() throws IOException {
    List<NodeConfig> stopped = new ArrayList<>();
    for (NodeConfig node : omitForeignData(listNodes(Role.SEQUENCER))) {
      if (!isRunning(node) && !FileTrees.listFiles(getDataDirectory(node), LOG_GLOB).isEmpty()) {
        stopped.add(node);
      }
    }
    return stopped;
  }

  List<Path> listLogBaseFiles(NodeConfig sequencer) throws IOException {
    return FileTrees.listFiles(getDataDirectory(sequencer), "log-base");
  }

  List<Path> listSegments(NodeConfig sequencer) throws IOException {
    return FileTrees.listFiles(getDataDirectory(sequencer), SEGMENT_GLOB);
  }

  /** Returns false while only a release without an audit record has written the node's log. */
  boolean isUpgraded(NodeConfig sequencer) {
    return PreUpgradeFiles.isUpgraded(getDataDirectory(sequencer));
  }

  boolean areSequencersOnOneMachine() {
    return NodeId.getGroup(Role.SEQUENCER).stream()
            .map(id -> cluster.config().getNode(partition, id).address().getAddress())
            .distinct()
            .count()
        == 1;
  }

  boolean isCurrentInstance(NodeConfig node) {
    return node.generation() == cluster.config().getNode(partition, node.id()).generation();
  }

  /** Returns the set-aside log segments of earlier releases, grouped by directory. */
  List<List<Path>> listPreUpgradeSegments() throws IOException {
    return listByDirectory(
        listDataDirectories().stream().map(PreUpgradeFiles::getDirectory).toList(), SEGMENT_GLOB);
  }

  /** Returns the log segments that earlier releases have archived, grouped by directory. */
  List<List<Path>> listArchivedSegments() throws IOException {
    List<Path> directories = new ArrayList<>();
    for (NodeConfig node : sequencers) {
      Path archive = AuditArchive.of(cluster.directory(), node).root();
      // Earlier releases renamed a node's archive after a failed copy, or the loss of its disk.
      directories.addAll(FileTrees.listFiles(archive, node.getFileName() + "{,-until-*}"));
    }
    return listByDirectory(directories, SEGMENT_GLOB);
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

  /** Returns the current instances, and all that they may have replaced. */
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

  /** Includes the generations of a restored cluster's original. */
  private List<Path> listArchiveDirectories() throws IOException {
    Set<Path> directories = new LinkedHashSet<>();
    for (NodeConfig node : sequencers) {
      Path archive = AuditArchive.of(cluster.directory(), node).root();
      directories.addAll(FileTrees.listFiles(archive, node.name() + "{,.g*}"));
    }
    return List.copyOf(directories);
  }

  private List<Path> listDataDirectories() throws IOException {
    return omitForeignData(sequencers).stream().map(this::getDataDirectory).toList();
  }

  /** A machine keeps the directories of the cluster before a restore, under names that recur. */
  private List<NodeConfig> omitForeignData(List<NodeConfig> nodes) throws IOException {
    List<NodeConfig> ownNodes = new ArrayList<>();
    try (WorkDirectory work = new WorkDirectory()) {
      for (NodeConfig node : nodes) {
        Disk disk = work.createDisk(FileTrees.listFiles(getDataDirectory(node), OwnerFile.NAME));
        if (new OwnerFile(disk, cluster.config(), node).findOtherClusterId().isEmpty()) {
          ownNodes.add(node);
        }
      }
    }
    return ownNodes;
  }

  private boolean isRunning(NodeConfig node) throws IOException {
    return cluster.getPidFile(node).findOwner().isPresent();
  }

  private Path getDataDirectory(NodeConfig node) {
    return cluster.directory().getDataDirectory(node);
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
