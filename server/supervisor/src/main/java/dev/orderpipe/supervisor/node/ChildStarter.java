package dev.orderpipe.supervisor.node;

import dev.orderpipe.consensus.store.LogDisks;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.node.split.ChildSeeder;
import dev.orderpipe.node.split.SplitLayout;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.split.SplitConnection;
import dev.orderpipe.supervisor.split.SplitFiles;
import dev.orderpipe.supervisor.storage.PreUpgradeFiles;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prepares the start of a node that may belong to the child of a pending split. */
public final class ChildStarter {
  private static final Logger LOG = LoggerFactory.getLogger(ChildStarter.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** Limits the copy from the parent to 200 MB/s, which leaves its replicas their network. */
  private static final long PAUSE_NS_PER_BYTE = 5;

  private final Map<Role, FileDisk> disks = new EnumMap<>(Role.class);
  private final Cluster cluster;
  private final NodeConfig node;

  private ChildStarter(Cluster cluster, NodeConfig node) {
    this.cluster = cluster;
    this.node = node;
  }

  /**
   * Returns the cluster as the node {@code nodeName} sees it, which may be one of a pending child.
   */
  public static Cluster openCluster(ClusterDirectory directory, String nodeName)
      throws IOException {
    Cluster cluster = Cluster.open(directory);
    if (cluster.config().getNodes().stream().anyMatch(node -> node.name().equals(nodeName))) {
      return cluster;
    }
    // Without a supervisor, nothing else on this machine learns of a split.
    try (SplitConnection connection = new SplitConnection(directory)) {
      return new Cluster(directory, connection.updateLayout(cluster.config()).getNodeConfig());
    }
  }

  /**
   * Returns once the node's slot has a first checkpoint, or needs none. The first of the slot's
   * four processes copies it for all. The caller holds the node's PID file, but not its data
   * directory.
   */
  static void seedNode(Cluster cluster, NodeConfig node) throws IOException {
    String lockName = "seed-%d-%d.lock".formatted(node.partition(), node.id().replicaIndex());
    try (Closeable _ = new SplitFiles(cluster.directory()).lockFile(lockName)) {
      new ChildStarter(cluster, node).runSeeder();
    }
  }

  private void runSeeder() throws IOException {
    SplitFiles files = new SplitFiles(cluster.directory());
    SplitLayout layout = files.readLayout(cluster.directory().readConfig());
    if (isSeeded()) {
      return;
    }
    KeySource key = cluster.directory().getKeyFiles().readNodeKey();
    String lastFailure = "";
    try (SystemEnvironment environment = new SystemEnvironment(PollingSettings.PORTABLE)) {
      checkPending(layout);
      ChildSeeder seeder = new ChildSeeder(environment, layout, node.id().replicaIndex(), key);
      while (true) {
        try {
          seeder.seedNodes(
              this::openDisk, byteCount -> LockSupport.parkNanos(byteCount * PAUSE_NS_PER_BYTE));
          LOG.info("Has copied the first checkpoint");
          return;
        } catch (IOException e) {
          if (!String.valueOf(e.getMessage()).equals(lastFailure)) {
            LOG.info("Waiting for the first checkpoint: {}", e.getMessage());
          }
          lastFailure = String.valueOf(e.getMessage());
        } finally {
          closeDisks();
        }
        Polling.sleep(RETRY_DELAY);
        checkPending(files.readLayout(layout.config()));
      }
    }
  }

  private boolean isSeeded() {
    return Files.exists(getDataDirectory(Role.SEQUENCER).resolve(LogDisks.LAST_FILE_NAME));
  }

  private void checkPending(SplitLayout layout) {
    if (!layout.listPendingNodes().contains(node)) {
      throw CommandException.forFailure("the split that " + node.name() + " belongs to has ended");
    }
  }

  private Disk openDisk(Role role) throws IOException {
    FileDisk disk = disks.get(role);
    if (disk == null) {

      disk = new FileDisk(getDataDirectory(role));
      disks.put(role, disk);
      PreUpgradeFiles.markUpgraded(getDataDirectory(role));
    }
    return disk;
  }

  private void closeDisks() throws IOException {
    for (FileDisk disk : disks.values()) {
      disk.close();
    }
    disks.clear();
  }

  private Path getDataDirectory(Role role) {
    return cluster
        .directory()
        .getDataDirectory(
            cluster.config().getNode(node.partition(), NodeId.of(role, node.id().replicaIndex())));
  }
}
