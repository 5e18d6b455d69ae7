package dev.orderpipe.supervisor.process;

import dev.orderpipe.node.NodeHooks;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeReport;
import dev.orderpipe.node.status.NodeSummary;
import dev.orderpipe.node.status.ReportContent;
import dev.orderpipe.node.status.RestartStep;
import dev.orderpipe.node.status.StatusResponder;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.UnsupportedVersionException;
import dev.orderpipe.protocol.VersionRange;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.LaunchMode;
import dev.orderpipe.supervisor.PidFile;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Restarts the nodes of some hosts with this process's build, while every group keeps a majority.
 *
 * <p>Commands on different machines exclude each other: each announces its restart at its own nodes
 * before it checks their peers, so at least one of two sees the other's announcement.
 */
public final class RollingRestart {
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);

  private final Cluster cluster;
  private final List<InetAddress> hosts;
  private final List<NodeConfig> localNodes;
  private final List<NodeConfig> observedNodes;
  private final Duration timeout;
  private final Consumer<String> output;

  /**
   * @param timeout of each wait: for the peers, for a handover, and for the restarted nodes
   * @param output receives a line for each step
   */
  public RollingRestart(
      Cluster cluster, List<InetAddress> hosts, Duration timeout, Consumer<String> output) {
    this.cluster = cluster;
    this.hosts = hosts;
    this.timeout = timeout;
    this.output = output;
    localNodes =
        hosts.stream().flatMap(host -> cluster.config().getNodesOn(host).stream()).toList();
    observedNodes =
        cluster.config().getNodes().stream()
            .filter(
                node ->
                    localNodes.stream().anyMatch(local -> local.partition() == node.partition()))
            .toList();
  }

  /** Returns the number of nodes, once all are active again. It stops at the first that is not. */
  public int restartNodes(Duration warmUpLimit) throws IOException {
    if (!localNodes.isEmpty()) {
      checkVersion();
    }
    BackgroundStarter starter = BackgroundStarter.createChecked(cluster, hosts);
    boolean isSupervised = starter.replaceSupervisors(warmUpLimit);
    List<NodeConfig> remainingNodes = new ArrayList<>(localNodes);
    while (!remainingNodes.isEmpty()) {
      List<NodeConfig> round = RestartPlan.selectRound(remainingNodes, queryStatus());
      waitUntilClear("the peers of " + formatNames(round), () -> prepareStop(round));
      output.accept("Restarting " + formatNames(round) + ".");
      List<NodeConfig> unmanagedNodes = stopNodes(round);
      if (!isSupervised) {
        starter.startStoppedNodes(unmanagedNodes, warmUpLimit);
      }
      waitUntilClear(formatNames(round), () -> findInactiveNode(round));
      remainingNodes.removeAll(round);
    }
    return localNodes.size();
  }

  /** Fails before anything stops if the new processes would refuse to start. */
  private void checkVersion() throws IOException {
    VersionRange supported = NodeHooks.loadInstalled().getSupportedVersions();
    try {
      for (NodeSummary node : queryStatus().nodes()) {
        NodeReport report = node.report();
        if (report != null) {
          supported.checkVersion(report.getActiveVersion());
        }
      }
    } catch (UnsupportedVersionException e) {
      throw CommandException.forFailure("nothing was restarted: " + e.getMessage());
    }
  }

  /** Returns why {@code round} cannot stop yet. Otherwise none of its nodes is a leader. */
  private Optional<String> prepareStop(List<NodeConfig> round) throws IOException {
    ClusterStatus before = queryStatus();
    Optional<String> obstacle =
        RestartPlan.findObstacle(round, before).or(() -> RestartPlan.findCompetitor(round, before));
    if (obstacle.isPresent()) {
      return obstacle;
    }
    long announcedNs = System.nanoTime();
    sendStep(round, RestartStep.ANNOUNCE);
    ClusterStatus status = queryStatus();
    Optional<String> competitor = RestartPlan.findCompetitor(round, status);
    if (competitor.isPresent()) {
      // Both announcements expire meanwhile, and the command that wakes first continues.
      long leaseMillis = StatusResponder.RESTART_LEASE.toMillis();
      Polling.sleep(
          Duration.ofMillis(leaseMillis + ThreadLocalRandom.current().nextLong(leaseMillis)));
      return competitor;
    }
    obstacle = RestartPlan.findObstacle(round, status);
    if (obstacle.isPresent()) {
      return obstacle;
    }
    Optional<String> leader = findLeader(round, status);
    if (leader.isPresent()) {
      sendStep(round, RestartStep.HAND_OVER);
      return leader;
    }
    boolean isLeaseValid =
        System.nanoTime() - announcedNs < StatusResponder.RESTART_LEASE.toNanos() / 2;
    return isLeaseValid ? Optional.empty() : Optional.of("the nodes answer too slowly");
  }

  /** During a view change no node leads, and one of {@code round} may be the next leader. */
  private static Optional<String> findLeader(List<NodeConfig> round, ClusterStatus status) {
    for (NodeConfig node : round) {
      Optional<NodeConfig> leader = status.findLeader(node.partition());
      if (node.id().role() == Role.SEQUENCER
          && leader.map(NodeConfig::id).orElse(node.id()).equals(node.id())) {
        return Optional.of("no peer of " + node.name() + " leads yet");
      }
    }
    return Optional.empty();
  }

  /** Returns the nodes that no service manager starts again. */
  private List<NodeConfig> stopNodes(List<NodeConfig> round) throws IOException {
    List<NodeConfig> unmanagedNodes = new ArrayList<>();
    List<ProcessHandle> processes = new ArrayList<>();
    for (NodeConfig node : round) {
      Optional<PidFile.Owner> owner = cluster.getPidFile(node).findOwner();
      if (owner.isPresent() && !owner.get().isVisible()) {
        throw CommandException.forFailure(
            node.name() + " runs in another PID namespace; run this command in its container");
      }
      if (owner.isEmpty() || owner.get().mode() == LaunchMode.BACKGROUND) {
        unmanagedNodes.add(node);
      }
      owner.flatMap(found -> ProcessHandle.of(found.pid())).ifPresent(processes::add);
    }
    // The kernel frees each process's memory on the cores that a single machine's peers need.
    int stepSize = cluster.config().isSingleMachine() ? 1 : processes.size();
    for (int index = 0; index < processes.size(); index += stepSize) {
      List<ProcessHandle> step = processes.subList(index, index + stepSize);
      step.forEach(ProcessHandle::destroyForcibly);
      waitUntilClear("the exit of " + formatNames(round), () -> findOldProcess(round, step));
    }
    return unmanagedNodes;
  }

  private Optional<String> findOldProcess(List<NodeConfig> round, List<ProcessHandle> processes)
      throws IOException {
    for (NodeConfig node : round) {
      long pid = cluster.getPidFile(node).findOwner().map(PidFile.Owner::pid).orElse(0L);
      if (processes.stream().anyMatch(process -> process.pid() == pid)) {
        return Optional.of(node.name() + " still runs as process " + pid);
      }
    }
    return Optional.empty();
  }

  private Optional<String> findInactiveNode(List<NodeConfig> round) throws IOException {
    ClusterStatus status = queryStatus();
    return round.stream()
        .flatMap(node -> RestartPlan.describeInactive(status.getSummary(node)).stream())
        .findFirst();
  }

  /** Evaluates {@code obstacles} until it is empty, and reports a long wait. */
  private void waitUntilClear(String subject, Polling.Source<Optional<String>> obstacles)
      throws IOException {
    long startNs = System.nanoTime();
    Duration waitTime = timeout.compareTo(REPORT_INTERVAL) < 0 ? timeout : REPORT_INTERVAL;
    while (!Polling.waitUntil(waitTime, () -> obstacles.readValue().isEmpty())) {
      Optional<String> obstacle = obstacles.readValue();
      if (obstacle.isEmpty()) {
        return;
      }
      if (System.nanoTime() - startNs >= timeout.toNanos()) {
        throw CommandException.forFailure(
            "waited %d s for %s: %s. No further node was stopped; the logs are in %s"
                .formatted(
                    timeout.toSeconds(),
                    subject,
                    obstacle.get(),
                    cluster.directory().getLogDirectory()));
      }
      output.accept("Waiting for " + subject + ": " + obstacle.get() + ".");
    }
  }

  private void sendStep(List<NodeConfig> round, RestartStep step) throws IOException {
    cluster.queryStatus(round, new ReportContent(/* includeMetrics= */ false, Duration.ZERO, step));
  }

  private ClusterStatus queryStatus() throws IOException {
    return cluster.queryStatus(observedNodes, /* includeMetrics= */ false);
  }

  private static String formatNames(List<NodeConfig> nodes) {
    return nodes.stream().map(NodeConfig::name).collect(Collectors.joining(", "));
  }
}
