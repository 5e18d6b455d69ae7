package dev.orderpipe.cli.admin;

import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.node.slot.ReplaceClient;
import dev.orderpipe.node.status.NodeState;
import dev.orderpipe.node.status.NodeSummary;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.slot.ReplaceResult;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code replace} command. */
@Command(
    name = "replace",
    description = {
      "Move a node's slot to another machine, on which 'up --host' has been run.",
      "The old node is fenced. Returns when the new node is active."
    })
public final class ReplaceCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private NodeParameters parameters;

  @Option(
      names = "--host",
      required = true,
      paramLabel = "HOST",
      description = "The new machine. It need not be listed in cluster.toml.")
  private String hostName;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "60",
      description =
          "How long to wait for the move, and then for the new node. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds;

  @Override
  public Integer call() throws IOException {
    Cluster cluster = parameters.openCluster();
    NodeConfig node = parameters.selectNode(cluster);
    InetAddress host = HostOption.resolveHost(cluster.config(), hostName);
    OptionRanges.checkPositive("--timeout", timeoutSeconds);
    checkResult(node, requestMove(cluster, node, host));
    PrintWriter output = spec.commandLine().getOut();
    output.printf("The slot of %s is on %s.%n", node.name(), hostName);
    output.printf(
        "%s is active on %s.%n", node.name(), awaitActive(cluster, node, host).formatAddress());
    return 0;
  }

  private Optional<ReplaceResult> requestMove(Cluster cluster, NodeConfig node, InetAddress host)
      throws IOException {
    KeySource key = cluster.directory().getKeyFiles().readClientKey(Principals.OPERATOR);
    try (SystemEnvironment environment = new SystemEnvironment(PollingSettings.PORTABLE)) {
      ReplaceClient client = new ReplaceClient(environment, cluster.config(), key, node, host);
      long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
      while (!client.isFinished() && System.nanoTime() - deadlineNs < 0) {
        environment.runCycle(client);
      }
      return client.getResult();
    }
  }

  private void checkResult(NodeConfig node, Optional<ReplaceResult> result) {
    if (!result.equals(Optional.of(ReplaceResult.COMMITTED))) {
      String cause =
          result.map(ReplaceResult::getDescription).orElse("no leader of its partition answers");
      throw CommandException.forFailure(
          "the move of %s to %s is not confirmed: %s".formatted(node.name(), hostName, cause));
    }
  }

  private NodeConfig awaitActive(Cluster cluster, NodeConfig node, InetAddress host)
      throws IOException {
    List<NodeConfig> partition =
        NodeId.ALL.stream().map(id -> cluster.config().getNode(node.partition(), id)).toList();
    return Polling.waitForValue(
            Duration.ofSeconds(timeoutSeconds),
            () -> cluster.queryStatus(partition, false).getSummary(node),
            summary -> summary.node().isOn(host) && summary.getState() == NodeState.ACTIVE)
        .map(NodeSummary::node)
        .orElseThrow(
            () ->
                CommandException.forFailure(
                    "%s is not active after %d s; 'orderpipe status' shows its progress"
                        .formatted(node.name(), timeoutSeconds)));
  }
}
