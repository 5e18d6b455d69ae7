package dev.orderpipe.cli.admin;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code format} command. */
@Command(
    name = "format",
    description = {
      "Prepare this machine's data directories for a new cluster.",
      "Run it once on each machine before the first start. Never format a replacement disk: "
          + "a node with an empty disk recovers from its peers."
    })
public final class FormatCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;
  @Mixin private HostOption host;

  @Override
  public Integer call() throws IOException {
    Cluster cluster = Cluster.open(directory.getDirectory());
    if (cluster.config().site() != 0) {
      throw CommandException.forBadInput(
          "'standby' created this site with its data, so it needs no formatting; run 'orderpipe"
              + " up'");
    }
    List<NodeConfig> nodes = host.selectNodes(cluster.config());
    if (nodes.stream().anyMatch(node -> node.generation() > 0)) {
      throw CommandException.forFailure(
          "slots have moved to this machine, so the cluster is not new; nothing was formatted");
    }
    if (nodes.isEmpty()) {
      spec.commandLine().getOut().println("No slot is on this machine; nothing was formatted.");
    }
    cluster.formatNodes(nodes);
    for (NodeConfig node : nodes) {
      spec.commandLine()
          .getOut()
          .println("Formatted " + cluster.directory().getDataDirectory(node));
    }
    return 0;
  }
}
