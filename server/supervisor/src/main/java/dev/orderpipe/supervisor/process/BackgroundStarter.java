package dev.orderpipe.supervisor.process;

import dev.orderpipe.io.system.linux.ProcessGroups;
import dev.orderpipe.node.status.NodeState;
import dev.orderpipe.protocol.auth.KeyBundle;
import dev.orderpipe.protocol.auth.KeyFiles;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.LaunchMode;
import dev.orderpipe.supervisor.PidFile;
import dev.orderpipe.supervisor.Ports;
import dev.orderpipe.supervisor.ProcessStopper;
import dev.orderpipe.supervisor.node.NodeWarmUp;
import dev.orderpipe.supervisor.storage.NodeStorage;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Starts nodes and their supervisors as processes that outlive this one. */
public final class BackgroundStarter {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  /** A killed process releases its PID file slightly before its ports. */
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofMillis(500);

  private final Cluster cluster;
  private final List<InetAddress> hosts;
  private final List<NodeConfig> nodes;

  private BackgroundStarter(Cluster cluster, List<InetAddress> hosts) {
    this.cluster = cluster;
    this.hosts = hosts;
    nodes = hosts.stream().flatMap(host -> cluster.config().getNodesOn(host).stream()).toList();
  }

  /** Fails if the memory is too small, or if a key, a port or a data directory is unusable. */
  public static BackgroundStarter createChecked(Cluster cluster, List<InetAddress> hosts)
      throws IOException {
    BackgroundStarter starter = new BackgroundStarter(cluster, hosts);
    starter.checkPreconditions();
    return starter;
  }

  /** Starts the stopped ones of {@code nodes} whose host has no supervisor, and does not wait. */
  public static void startUnsupervisedNodes(Cluster cluster, List<NodeConfig> nodes)
      throws IOException {
    for (NodeConfig node : nodes) {
      if (!new Supervisor(cluster, node.address().getAddress()).getPidFile().isOwned()
          && !cluster.getPidFile(node).isOwned()) {
        ChildProcess.startNode(cluster, node, LaunchMode.BACKGROUND, ChildNodeMain.class, Map.of());
      }
    }
  }

  /** Starts the nodes that are not running, waits until they answer, and returns their number. */
  public int startNodes(boolean restartCrashedNodes, Duration warmUpLimit) throws IOException {
    if (!restartCrashedNodes) {
      ProcessStopper.stopProcesses(getSupervisors().stream().map(Supervisor::getPidFile).toList());
    }
    try {
      return startStoppedNodes(nodes, warmUpLimit);
    } finally {
      // One node's failure must not leave the others unsupervised.
      if (restartCrashedNodes) {
        startSupervisors(warmUpLimit);
      }
    }
  }

  /** Restarts the supervisors that run, with this build, and returns whether there are any. */
  boolean replaceSupervisors(Duration warmUpLimit) throws IOException {
    if (ProcessStopper.stopProcesses(getSupervisors().stream().map(Supervisor::getPidFile).toList())
        == 0) {
      return false;
    }
    startSession();
    startSupervisors(warmUpLimit);
    return true;
  }

  /** Like {@link #startNodes}, for {@code selectedNodes} and without supervisors. */
  int startStoppedNodes(List<NodeConfig> selectedNodes, Duration warmUpLimit) throws IOException {
    startSession();
    Map<String, String> variables = createVariables(warmUpLimit);
    Map<NodeConfig, ChildProcess> children = new LinkedHashMap<>();
    for (NodeConfig node : selectedNodes) {
      if (!isRunning(node)) {
        children.put(
            node,
            ChildProcess.startNode(
                cluster, node, LaunchMode.BACKGROUND, ChildNodeMain.class, variables));
      }
    }
    for (var child : children.entrySet()) {
      NodeConfig node = child.getKey();
      awaitStart(
          child.getValue(),
          cluster.getPidFile(node),
          () -> child.getValue().wasFenced() || isAnswering(node));
    }
    return children.size();
  }

  private void checkPreconditions() throws IOException {
    KeyFiles keys = cluster.directory().getKeyFiles();
    KeyBundle nodeKeys = keys.readNodeKey().getKeys();
    keys.updateClientFiles(nodeKeys); // An operator may have copied only node.key after a rotation.
    if (!nodeKeys.derives(keys.readClientKey(Principals.OPERATOR).getKeys())) {
      throw CommandException.forFailure(
          "key files %s and %s belong to different clusters"
              .formatted(keys.getNodeKeyFile(), keys.getClientKeyFile(Principals.OPERATOR)));
    }
    for (InetAddress host : hosts) {
      cluster.createCheckedBudget(JavaCommands.predictNodeMemory(cluster.config()), host);
    }
    for (NodeConfig node : nodes) {
      checkPort(node.name(), cluster.getPidFile(node), node.address());
      checkDataDirectory(node);
    }
    for (Supervisor supervisor : getSupervisors()) {
      checkPort(supervisor.getName(), supervisor.getPidFile(), supervisor.getAddress());
    }
  }

  private static void checkPort(String processName, PidFile pidFile, InetSocketAddress address)
      throws IOException {
    if (!Polling.waitUntil(
        PORT_RELEASE_TIMEOUT, () -> pidFile.isOwned() || Ports.canBind(address))) {
      Ports.checkBindable(processName, address);
    }
  }

  private void checkDataDirectory(NodeConfig node) throws IOException {
    if (isRunning(node) || !Files.exists(cluster.directory().getDataDirectory(node))) {
      return;
    }
    try (NodeStorage storage = cluster.openStorage(node)) {
      storage.getDisks().checkOwner(cluster.config(), node);
    } catch (IOException e) {
      // A supervisor may have started the node meanwhile.
      if (!isRunning(node)) {
        throw e;
      }
    }
  }

  private static Map<String, String> createVariables(Duration warmUpLimit) {
    return Map.of(NodeWarmUp.LIMIT_VARIABLE, Long.toString(warmUpLimit.toSeconds()));
  }

  private void startSession() {
    if (sharesSession()) {
      ProcessGroups.startSession();
    }
  }

  private void startSupervisors(Duration warmUpLimit) throws IOException {
    Map<String, String> variables = createVariables(warmUpLimit);
    for (Supervisor supervisor : getSupervisors()) {
      PidFile pidFile = supervisor.getPidFile();
      if (!pidFile.isOwned()) {
        awaitStart(supervisor.startProcess(sharesSession(), variables), pidFile, pidFile::isOwned);
      }
    }
  }

  private boolean sharesSession() {
    return nodes.stream().anyMatch(node -> ChildProcess.sharesSession(cluster, node));
  }

  private List<Supervisor> getSupervisors() {
    return hosts.stream().map(host -> new Supervisor(cluster, host)).toList();
  }

  private boolean isRunning(NodeConfig node) throws IOException {
    return cluster.getPidFile(node).isOwned();
  }

  private boolean isAnswering(NodeConfig node) throws IOException {
    return cluster.queryStatus(List.of(node), false).getSummary(node).getState() != NodeState.DOWN;
  }

  /** {@code child} may exit without harm if a concurrently started process owns {@code pidFile}. */
  private static void awaitStart(ChildProcess child, PidFile pidFile, Polling.Condition started)
      throws IOException {
    Polling.Condition startedOrFailed =
        () -> {
          if (!child.process().isAlive() && !child.wasFenced() && !pidFile.isOwned()) {
            throw CommandException.forFailure(child.describeExit());
          }
          return started.isMet();
        };
    if (!Polling.waitUntil(START_TIMEOUT, startedOrFailed)) {
      throw CommandException.forFailure(
          "%s did not start within %d s; see %s"
              .formatted(child.name(), START_TIMEOUT.toSeconds(), child.outputFile()));
    }
  }
}
