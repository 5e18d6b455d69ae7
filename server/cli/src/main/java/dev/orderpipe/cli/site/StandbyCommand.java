package dev.orderpipe.cli.site;

import dev.orderpipe.backup.StandbyCreator;
import dev.orderpipe.cli.support.HostPlacementOptions;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.operator.SiteProcedures;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code standby} command. */
@Command(
    name = "standby",
    description = {
      "Create the cluster directory of a standby site, from the running primary.",
      "It has the primary's keys and a copy of its data."
    })
public final class StandbyCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private SiteOptions primary;
  @Mixin private HostPlacementOptions placement;

  @Parameters(index = "1", paramLabel = "TARGET", description = "The cluster directory to create.")
  private Path target;

  @Override
  public Integer call() throws IOException {
    SiteProcedures site = primary.openSite();
    ClusterConfig standby = createConfig(site.cluster().config());
    PrintWriter output = spec.commandLine().getOut();
    StandbyCreator.createStandby(site, standby, target.toAbsolutePath().normalize())
        .forEach(output::println);
    output.println(
        standby.isSingleMachine()
            ? "Start the standby with: orderpipe up " + target
            : "Copy the directory to each machine, and run there: orderpipe up "
                + target
                + " --host HOST");
    return 0;
  }

  private ClusterConfig createConfig(ClusterConfig original) throws IOException {
    ClusterConfig layout;
    try {
      layout =
          placement.createConfig(
              original.clusterId(),
              original.accountCount(),
              original.gatewayCount(),
              original.getPartitionCount(),
              selectBasePort(original));
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput(e);
    }
    if (layout.getClientAddress().getAddress().isLoopbackAddress()
        != original.getClientAddress().getAddress().isLoopbackAddress()) {
      throw CommandException.forBadInput(
          "either both sites or neither must be on loopback addresses; check --hosts");
    }
    Set<InetSocketAddress> usedAddresses =
        original.getNodes().stream().map(NodeConfig::address).collect(Collectors.toSet());
    for (NodeConfig node : layout.getNodes()) {
      if (usedAddresses.contains(node.address())) {
        throw CommandException.forBadInput(
            "the primary already uses "
                + node.formatAddress()
                + "; select other --hosts or another --base-port");
      }
    }
    return original.withSite(
        new SecureRandom().nextLong(1, Long.MAX_VALUE), layout.partitions(), layout.replacement());
  }

  /** On the primary's machine, the default follows all ports that the primary reserves. */
  private int selectBasePort(ClusterConfig original) {
    return placement.hasHosts()
        ? HostPlacementOptions.DEFAULT_BASE_PORT
        : Math.max(
                original.replacement().supervisorPort() + original.getNodes().size(),
                original.getNodes().stream()
                    .mapToInt(node -> node.address().getPort())
                    .max()
                    .orElseThrow())
            + 1;
  }
}
