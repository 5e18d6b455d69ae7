package dev.orderpipe.cli.admin;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.split.SplitConnection;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code accept-data-loss} command. */
@Command(
    name = "accept-data-loss",
    description = {
      "Let a partition continue although its log lacks acknowledged requests.",
      "Stop all of its nodes, run this on each of their machines, and start them. The partition"
          + " then refuses withdrawals until 'orderpipe reconcile'."
    })
public final class AcceptDataLossCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;
  @Mixin private HostOption host;

  @Option(
      names = "--partition",
      paramLabel = "N",
      description = "The partition, counted from 0. Required if there are several.")
  private @Nullable Integer partition;

  @Override
  public Integer call() throws IOException {
    Cluster cluster = Cluster.open(directory.getDirectory());
    int selected = selectPartition(cluster.config().getPartitionCount());
    List<NodeConfig> nodes =
        host.selectNodes(cluster.config()).stream()
            .filter(node -> node.partition() == selected)
            .toList();
    if (nodes.isEmpty()) {
      throw CommandException.forBadInput(
          "no node of partition " + selected + " is on this machine");
    }
    cluster.checkStoppedNodes(nodes);
    SplitConnection.storeForkedChild(cluster.directory(), cluster.config());
    cluster.acceptDataLoss(nodes);
    for (NodeConfig node : nodes) {
      spec.commandLine().getOut().println(node.name() + " accepts the loss at its next start.");
    }
    return 0;
  }

  private int selectPartition(int partitionCount) {
    if (partition != null) {
      OptionRanges.checkRange("--partition", partition, 0, partitionCount - 1);
      return partition;
    } else if (partitionCount > 1) {
      throw CommandException.forBadInput(
          "--partition is required, because the cluster has " + partitionCount + " partitions");
    }
    return 0;
  }
}
