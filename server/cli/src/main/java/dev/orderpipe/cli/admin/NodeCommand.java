package dev.orderpipe.cli.admin;

import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.LaunchMode;
import dev.orderpipe.supervisor.node.NodeOpener;
import dev.orderpipe.supervisor.node.NodeRunner;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code node} command. */
@Command(name = "node", description = "Run one node in the foreground, for systemd or a container.")
public final class NodeCommand implements Callable<Integer> {
  @Mixin private NodeParameters parameters;

  @Override
  public Integer call() throws IOException {
    Cluster cluster = parameters.openCluster();
    new NodeRunner(cluster, parameters.selectNode(cluster))
        .runNode(LaunchMode.FOREGROUND, NodeOpener.DEFAULT);
    return 0;
  }
}
