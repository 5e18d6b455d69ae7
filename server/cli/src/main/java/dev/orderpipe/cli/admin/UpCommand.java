package dev.orderpipe.cli.admin;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.monitor.StatusTable;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.ServiceState;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.site.SiteRole;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.node.LogPreallocator;
import dev.orderpipe.supervisor.node.NodeWarmUp;
import dev.orderpipe.supervisor.process.BackgroundStarter;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code up} command. */
@Command(
    name = "up",
    description = {
      "Start this machine's nodes in the background.",
      "Returns when the cluster accepts requests or follows as a standby; with --host, when the"
          + " local nodes run. If it starts all local nodes, it also waits for their warm-up."
    })
public final class UpCommand implements Callable<Integer> {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

  /** The cluster is available with majorities, but a user expects all nodes to be active. */
  private static final Duration ACTIVATION_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration PREALLOCATION_TIMEOUT = Duration.ofSeconds(6);

  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;
  @Mixin private HostOption host;
  @Mixin private WarmUpOption warmUp;

  @Option(names = "--no-restart", description = "Do not restart nodes that crash.")
  private boolean noRestart;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "120",
      description = "How long to wait for the cluster. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds;

  @Override
  public Integer call() throws IOException {
    Cluster cluster = Cluster.open(directory.getDirectory());
    cluster.directory().getKeyFiles().addMissingFeedKey();
    List<NodeConfig> nodes = host.selectNodes(cluster.config());
    boolean isFirstStart =
        !nodes.isEmpty() && !Files.exists(cluster.getLogFile(nodes.getFirst().getFileName()));
    if (nodes.isEmpty() && noRestart) {
      throw CommandException.forBadInput(
          "this machine has no node, and with --no-restart no supervisor that could take one");
    }
    warnIfUnformatted(cluster, nodes);
    Duration warmUpLimit = warmUp.selectLimit(cluster, nodes);
    List<InetAddress> hosts = host.selectHosts(cluster.config());
    BackgroundStarter starter = BackgroundStarter.createChecked(cluster, hosts);
    if (isFirstStart && warmUpLimit.isPositive()) {
      preallocateLogs(cluster, nodes);
    }
    int startedCount = starter.startNodes(!noRestart, warmUpLimit);
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        "%d local nodes are running (%d started now). Logs: %s%n",
        nodes.size(), startedCount, cluster.directory().getLogDirectory());
    printAssignments(cluster, nodes, output);
    if (!host.isPresent()) {
      awaitAvailable(cluster);
      boolean healthy =
          Polling.waitUntil(ACTIVATION_TIMEOUT, () -> cluster.queryStatus().areAllNodesActive());

      output.println(
          cluster.queryStatus().describeState()
              + (healthy ? "." : ". Not all nodes are active yet."));
    }
    if (startedCount > 0 && startedCount == nodes.size() && warmUpLimit.isPositive()) {
      NodeWarmUp.awaitEnd(cluster, nodes, warmUpLimit.plus(ACTIVATION_TIMEOUT));
    }
    return 0;
  }

  private void preallocateLogs(Cluster cluster, List<NodeConfig> nodes) {
    try {
      LogPreallocator.preallocateLogs(cluster, nodes, PREALLOCATION_TIMEOUT);
    } catch (IOException e) {
      spec.commandLine()
          .getErr()
          .println("warning: the logs are not preallocated: " + e.getMessage());
    }
  }

  private static void printAssignments(
      Cluster cluster, List<NodeConfig> nodes, PrintWriter output) {
    if (nodes.isEmpty()) {
      output.println("No slot is on this machine. Its supervisor starts the nodes that move here.");
    }
    ClusterConfig current = cluster.directory().applyStoredSlotTables(cluster.config());
    for (NodeConfig node : nodes) {
      NodeConfig instance = current.getNode(node.partition(), node.id());
      if (!instance.equals(node)) {
        output.printf(
            "%s is fenced and stops: its slot has moved to %s.%n",
            node.name(), instance.formatAddress());
      }
    }
  }

  private void warnIfUnformatted(Cluster cluster, List<NodeConfig> nodes) {
    if (!nodes.isEmpty()
        && nodes.stream().map(cluster.directory()::getDataDirectory).noneMatch(Files::exists)) {
      spec.commandLine()
          .getErr()
          .println(
              "warning: this machine is not formatted, so its nodes can only recover from a running"
                  + " cluster. A new cluster needs 'orderpipe format' first.");
    }
  }

  private static boolean isReady(ClusterStatus status) {
    if (status.partitions().stream()
        .anyMatch(
            partition ->
                partition.site().role() == SiteRole.SUPERSEDED
                    || partition.site().role() == SiteRole.REMOVED)) {
      throw CommandException.forFailure(status.describeState() + "; its nodes keep running");
    }
    return status.getState().isDeciding() || status.getState() == ServiceState.STANDBY;
  }

  private void awaitAvailable(Cluster cluster) throws IOException {
    PrintWriter errorOutput = spec.commandLine().getErr();
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
    while (true) {
      long waitNs = Math.min(deadlineNs - System.nanoTime(), PROGRESS_INTERVAL.toNanos());
      if (Polling.waitUntil(Duration.ofNanos(waitNs), () -> isReady(cluster.queryStatus()))) {
        return;
      }
      ClusterStatus status = cluster.queryStatus();
      if (System.nanoTime() - deadlineNs >= 0) {
        StatusTable.printStatus(status, Instant.now(), /* listAll= */ false, errorOutput);
        throw CommandException.forFailure(
            "the cluster accepts no requests after "
                + timeoutSeconds
                + " s; its nodes keep running");
      }
      errorOutput.println("Waiting for the cluster: " + StatusTable.formatStateCounts(status));
    }
  }
}
