package dev.orderpipe.supervisor.process;

import dev.orderpipe.io.Agent;
import dev.orderpipe.node.slot.HostAgent;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.PidFile;
import dev.orderpipe.supervisor.ProcessStopper;
import dev.orderpipe.tuning.HostInspector;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the nodes running that the slot tables assign to one host, and only those. */
final class SupervisionLoop implements Agent {
  private static final Logger LOG = LoggerFactory.getLogger(SupervisionLoop.class);

  /** Applies per node and core, because checking a node's process takes about 0.4 ms. */
  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MAX_INTERVAL_FACTOR = 10;
  private static final long IDLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

  private final Map<NodeConfig, SupervisedNode> nodes = new ConcurrentHashMap<>();
  private final ClusterDirectory directory;
  private final Supplier<ClusterConfig> splitSource;
  private final HostAgent agent;
  private long nextPollNs;

  /** {@code splitSource} supplies the configuration with the newest splits, and a pending one. */
  SupervisionLoop(
      ClusterDirectory directory, HostAgent agent, Supplier<ClusterConfig> splitSource) {
    this.directory = directory;
    this.splitSource = splitSource;
    this.agent = agent;
  }

  @Override
  public int doWork(long nowNs) {
    if (nowNs >= nextPollNs) {
      int nodesPerCore = agent.getNodes().size() / HostInspector.THIS_HOST.coreCount();
      nextPollNs = nowNs + POLL_INTERVAL_NS * Math.clamp(nodesPerCore, 1, MAX_INTERVAL_FACTOR);
      pollNodes();
    }
    return agent.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return agent.getNodes().isEmpty() ? nextPollNs + IDLE_INTERVAL_NS : nextPollNs;
  }

  /** Thread-safe. */
  void endSupervision() {
    nodes.values().forEach(SupervisedNode::endSupervision);
  }

  private void pollNodes() {
    agent.adoptSplits(splitSource.get());
    Cluster cluster = new Cluster(directory, agent.getConfig());
    for (NodeConfig node : agent.getNodes()) {
      nodes
          .computeIfAbsent(node, _ -> new SupervisedNode(cluster, node))
          .startIfStopped(() -> isAssigned(node));
    }
    for (NodeConfig node : List.copyOf(nodes.keySet())) {
      if (!agent.getNodes().contains(node)) {
        retireNode(node);
      }
    }
  }

  /** A replaced node stops by itself. It is killed only if its slot has returned to its port. */
  private void retireNode(NodeConfig node) {
    PidFile pidFile = PidFile.of(directory, node.getFileName());
    try {
      if (!pidFile.isOwned()) {
        LOG.warn(
            "{} has been replaced or discarded, and will not be restarted", node.getFileName());
        Objects.requireNonNull(nodes.remove(node)).endSupervision();
      } else if (agent.getNodes().stream()
          .map(NodeConfig::address)
          .anyMatch(node.address()::equals)) {
        ProcessStopper.findProcesses(List.of(pidFile)).forEach(ProcessHandle::destroyForcibly);
      }
    } catch (IOException e) {
      LOG.error("Cannot read the PID file of {}: {}", node.name(), e.toString());
    }
  }

  /** A fenced node leaves the table that replaced it in its data directory. */
  private boolean isAssigned(NodeConfig node) {
    ClusterConfig stored = directory.applyStoredSlotTables(agent.getConfig());
    agent.adoptTable(node.partition(), stored.getSlotTable(node.partition()));
    return agent.getNodes().contains(node);
  }
}
