package dev.orderpipe.cli.admin;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.node.ChildStarter;
import java.io.IOException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The cluster directory and a node name, as a picocli mixin. */
final class NodeParameters {
  @Mixin private DirectoryParameter directory;

  @Parameters(
      index = "1",
      paramLabel = "NAME",
      description = "A node, such as sequencer-1; with several partitions, p0-sequencer-1.")
  private String name;

  Cluster openCluster() throws IOException {
    return ChildStarter.openCluster(directory.getDirectory(), name);
  }

  NodeConfig selectNode(Cluster cluster) {
    return cluster.selectNode(name);
  }
}
