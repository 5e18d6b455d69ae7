package dev.orderpipe.cli.admin;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.monitor.StatusJson;
import dev.orderpipe.monitor.StatusTable;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeState;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code status} command. */
@Command(
    name = "status",
    description = {
      "List the nodes and their states, unhealthy ones first.",
      "The exit code is 0 if every request gets a decision, and 1 if not or if that is unknown."
    })
public final class StatusCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Option(names = "--metrics", description = "Include each node's counters and gauges.")
  private boolean includeMetrics;

  @Option(names = "--all", description = "List the healthy nodes of a large cluster too.")
  private boolean listAll;

  @Override
  public Integer call() throws IOException {
    Cluster cluster = Cluster.open(directory.getDirectory());
    Instant time = Instant.now();
    ClusterStatus status = cluster.queryStatus(cluster.config().getNodes(), includeMetrics);
    if (status.nodes().stream()
        .anyMatch(node -> node.report() != null && node.node().partition() == 0)) {
      int knownCount = cluster.config().getPartitionCount();
      cluster = cluster.withCurrentSplits();
      if (cluster.config().getPartitionCount() > knownCount) {
        status = cluster.queryStatus(cluster.config().getNodes(), includeMetrics);
      }
    }
    PrintWriter output = spec.commandLine().getOut();
    if (json) {
      StatusJson.printStatus(cluster, status, time, includeMetrics, output);
    } else {
      StatusTable.printStatus(status, time, listAll || includeMetrics, output);
      if (includeMetrics) {
        StatusTable.printMetrics(status, output);
      }
    }
    if (status.nodes().stream().allMatch(node -> node.getState() == NodeState.DOWN)) {
      spec.commandLine()
          .getErr()
          .printf(
              "No node answered: the cluster is stopped or unreachable, or %s is the wrong key.%n",
              cluster.directory().getKeyFiles().getClientKeyFile(Principals.OPERATOR));
    }
    return status.isAvailable() ? 0 : CommandException.FAILURE;
  }
}
