package dev.orderpipe.supervisor.process;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.system.scheduling.ThreadAffinity;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.Placement;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.LaunchMode;
import dev.orderpipe.supervisor.PortReservations;
import dev.orderpipe.supervisor.node.NodeWarmUp;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.FileTrees;
import dev.orderpipe.supervisor.support.Polling;
import dev.orderpipe.supervisor.support.Signals;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A single-machine cluster in a temporary directory, without a supervisor. Its nodes never outlive
 * this process. Closing it, or a normal or interrupted exit, also deletes its files. Thread-safe.
 */
public final class TemporaryCluster implements AutoCloseable {
  private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(60);

  private final Map<NodeConfig, ChildProcess> children = new HashMap<>();
  private final Cluster cluster;
  private final Class<?> mainClass;
  private boolean keepDirectory;
  private boolean closed;

  private TemporaryCluster(Cluster cluster, Class<?> mainClass) {
    this.cluster = cluster;
    this.mainClass = mainClass;
  }

  /** Returns the default configuration of a test cluster on free loopback ports. */
  public static ClusterConfig createConfig(int partitionCount) {
    List<String> hosts = List.of(InetAddress.getLoopbackAddress().getHostAddress());
    int basePort = PortReservations.reservePorts(partitionCount * NodeId.COUNT);
    return ClusterConfig.createDefault(
            new SecureRandom().nextLong(),
            ClusterConfig.DEFAULT_ACCOUNT_COUNT,
            ClusterConfig.DEFAULT_GATEWAY_COUNT,
            Placement.placeNodes(hosts, basePort, partitionCount))
        .withTestCluster(true);
  }

  /** Starts all nodes, and waits until they are active. */
  public static TemporaryCluster start(ClusterConfig config) throws IOException {
    return start(config, ChildNodeMain.class);
  }

  /** Like {@link #start(ClusterConfig)}, with another entry point for the nodes. */
  public static TemporaryCluster start(ClusterConfig config, Class<?> mainClass)
      throws IOException {
    ClusterDirectory directory = new ClusterDirectory(Files.createTempDirectory("orderpipe-"));
    TemporaryCluster result = new TemporaryCluster(Cluster.create(directory, config), mainClass);
    Runtime.getRuntime().addShutdownHook(new Thread(result::close, "cluster-cleanup"));
    try {
      for (NodeConfig node : config.getNodes()) {
        result.startNode(node);
      }
      result.awaitHealthy();
      return result;
    } catch (IOException | RuntimeException e) {
      result.close();
      throw e;
    }
  }

  public Cluster getCluster() {
    return cluster;
  }

  /** Starts a node that was killed, without waiting for it. */
  public synchronized void startNode(NodeConfig node) throws IOException {
    checkOpen();
    Invariants.check(!children.containsKey(node), "a node is killed before it is started again");
    try (Closeable _ = ThreadAffinity.restoreInitialMask()) {
      children.put(
          node,
          ChildProcess.startNode(
              cluster,
              node,
              LaunchMode.ATTACHED,
              mainClass,
              Map.of(NodeWarmUp.LIMIT_VARIABLE, "0")));
    }
  }

  /** Sends SIGKILL to all of {@code nodes}, and then waits for their exit. */
  public synchronized void killNodes(List<NodeConfig> nodes) {
    List<Process> processes =
        nodes.stream()
            .map(children::remove)
            .filter(Objects::nonNull)
            .map(ChildProcess::process)
            .toList();
    processes.forEach(Process::destroyForcibly);
    processes.forEach(Signals::killProcess);
  }

  public synchronized long getPid(NodeConfig node) {
    checkOpen();
    return Objects.requireNonNull(children.get(node), node.name()).process().pid();
  }

  /** Asks the nodes that were not killed. Fails if one of them has exited by itself. */
  public ClusterStatus queryStatus() throws IOException {
    return cluster.queryStatus(getRunningNodes(), false);
  }

  /** Waits until the cluster accepts requests and every node is active. */
  public void awaitHealthy() throws IOException {
    if (!Polling.waitUntil(HEALTH_TIMEOUT, () -> queryStatus().isHealthy())) {
      keepDirectory();
      throw CommandException.forFailure(
          "not all nodes became active within %d s; see the logs in %s"
              .formatted(HEALTH_TIMEOUT.toSeconds(), cluster.directory().getLogDirectory()));
    }
  }

  /** Returns the nodes that were not killed. Fails if one of them has exited by itself. */
  synchronized List<NodeConfig> getRunningNodes() throws IOException {
    checkOpen();
    for (ChildProcess child : children.values()) {
      if (!child.process().isAlive()) {
        throw CommandException.forFailure(child.describeExit());
      }
    }
    return List.copyOf(children.keySet());
  }

  /** Makes {@link #close} leave the cluster directory, for the diagnosis of a failure. */
  public synchronized void keepDirectory() {
    keepDirectory = true;
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    killNodes(cluster.config().getNodes());
    try {
      cluster.clearSharedMemory(cluster.config().getNodes());
      if (!keepDirectory) {
        FileTrees.deleteTree(cluster.directory().path());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void checkOpen() {
    if (closed) {
      throw CommandException.forFailure("the temporary cluster was stopped");
    }
  }
}
