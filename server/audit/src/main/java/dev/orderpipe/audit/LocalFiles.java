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
import java.util.List;
import java.util.function.Predicate;

/** The files of one partition on this machine, with those of {@code sequencers} only. */
public record LocalFiles(Cluster cluster, int partition, List<NodeConfig> sequencers) {
  private static final String RECORD_GLOB = RecordFile.PREFIX + "*" + RecordFile.SUFFIX;
  private static final String SEGMENT_GLOB = "*.segment";

  /** A log has no segment before its first start. */
  private static final String LOG_GLOB = "log-*";

  /** Selects the sequencers that {@code filter} accepts. */
  static LocalFiles of(Cluster cluster, int partition, Predicate<NodeConfig> filter) {
    List<NodeConfig> all = new LocalFiles(cluster, partition, List.of()).listNodes(Role.SEQUENCER);
    return new LocalFiles(cluster, partition, all.stream().filter(filter).toList());
  }

  boolean isEmpty() throws IOException {
    return listRecordFiles().isEmpty()
        && listPreUpgradeSegments().isEmpty()
        && listByDirectory(sequencers.stream().map(this::getDataDirectory).toList(), SEGMENT_GLOB)
            .isEmpty()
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

  /** Returns a filter for the archived files whose writer and range place them in this history. */
  Predicate<RecordFile> createOriginFilter() throws IOException {
    List<RestoreOrigin> origins = new ArrayList<>();
    for (NodeConfig node : listNodes(Role.SEQUENCER)) {
      RestoreOrigin.readFile(getDataDirectory(node)).ifPresent(origins::add);
    }
    long clusterId = cluster.config().clusterId();
    RestoreOrigin origin =
        origins.isEmpty() ? new RestoreOrigin(clusterId, Long.MAX_VALUE) : origins.getFirst();
    return file -> {
      // A file without an ID is older than any restore that has recorded its origin.
      long writerId = AuditArchive.findClusterId(file.name()).orElse(origin.clusterId());
      return writerId == clusterId
          || (writerId == origin.clusterId() && file.lastSequence() <= origin.lastSequence());
    };
  }

  /** Returns the sequencers, selected or not, that have a log here and do not run. */
  List<NodeConfig> listStoppedSequencers() throws IOException {
    List<NodeConfig> stopped = new ArrayList<>();
    for (NodeConfig node : listNodes(Role.SEQUENCER)) {
      if (!isRunning(node) && !FileTrees.listFiles(getDataDirectory(node), LOG_GLOB).isEmpty()) {
        stopped.add(node);
      }
    }
    return stopped;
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

  boolean isCurrentOccupant(NodeConfig node) {
    return node.generation() == cluster.config().getNode(partition, node.id()).generation();
  }

  /** Returns the set-aside log segments of earlier releases, grouped by directory. */
  List<List<Path>> listPreUpgradeSegments() throws IOException {
    List<Path> directories = new ArrayList<>();
    for (NodeConfig node : sequencers) {
      Path archive = AuditArchive.of(cluster.directory(), node).root();
      // Earlier releases renamed a node's archive after a failed copy, or the loss of its disk.
      directories.addAll(FileTrees.listFiles(archive, node.getFileName() + "{,-until-*}"));
      directories.add(PreUpgradeFiles.getDirectory(getDataDirectory(node)));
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
