package dev.orderpipe.cli.admin;

import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code trust-disk} command. */
@Command(
    name = "trust-disk",
    description = {
      "Declare that a stopped sequencer's disk is current.",
      "After a reboot, a sequencer waits for both peers, because its disk could be an old copy. If"
          + " one peer is lost permanently, run this for each rebooted sequencer and start it"
          + " again. Never run it on a disk restored from a backup: acknowledged requests could be"
          + " lost."
    })
public final class TrustDiskCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private NodeParameters parameters;

  @Option(
      names = "--accept-data-loss",
      description = "Also trust a disk that is known to be empty, old or corrupt.")
  private boolean acceptDataLoss;

  @Override
  public Integer call() throws IOException {
    Cluster cluster = parameters.openCluster();
    NodeConfig node = parameters.selectNode(cluster);
    if (node.id().role() != Role.SEQUENCER) {
      throw CommandException.forBadInput(node.name() + " is not a sequencer");
    }
    cluster.trustLog(node, acceptDataLoss);
    spec.commandLine().getOut().println(node.name() + " will vote with its disk as it is.");
    if (acceptDataLoss) {
      spec.commandLine()
          .getOut()
          .println("Run 'orderpipe accept-data-loss' on each machine before the next start.");
    }
    return 0;
  }
}
