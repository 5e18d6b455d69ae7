package dev.orderpipe.cli.admin;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.cli.support.HostPlacementOptions;
import dev.orderpipe.node.memory.MemoryRequirement;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.tuning.HostInspector;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code init} command. */
@Command(
    name = "init",
    description = "Create a cluster's configuration and keys.",
    showDefaultValues = true,
    sortOptions = false)
public final class InitCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;

  @Mixin private HostPlacementOptions placement;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      defaultValue = "1",
      description = "The number of 12-node pipelines.")
  private int partitionCount;

  @Option(
      names = "--accounts",
      paramLabel = "N",
      defaultValue = "" + ClusterConfig.DEFAULT_ACCOUNT_COUNT,
      description = "Create accounts 1 to N, with balance 0. Named accounts count too.")
  private long accountCount;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      defaultValue = "" + ClusterConfig.DEFAULT_GATEWAY_COUNT,
      description = "Create keys for gateways 1 to N.")
  private int gatewayCount;

  @Option(
      names = "--datagram-bytes",
      paramLabel = "N",
      description =
          "The largest UDP payload. By default 65000 on loopback, 1452 on IPv6, otherwise 1472.")
  private @Nullable Integer datagramBytes;

  @Option(
      names = "--test",
      description =
          "Permit 'bench', which deposits into every account. This cannot be changed later.")
  private boolean testCluster;

  @Option(
      names = "--sparse-accounts",
      description = "Most account numbers stay unused, so the memory need not hold them all.")
  private boolean hasSparseAccounts;

  @Override
  public Integer call() throws IOException {
    Cluster cluster = Cluster.create(directory.getDirectory(), createConfig());
    Path path = cluster.directory().path();
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        "Created a cluster of %d nodes in %s.%n", cluster.config().getNodes().size(), path);
    output.println(new MemoryRequirement(cluster.config()).describeRequirement());
    if (cluster.config().isSingleMachine()) {
      output.printf("Start it with: orderpipe up %s%n", path);
    } else {
      output.println("Copy the directory to each machine, and run there:");
      output.printf("  orderpipe format %s --host HOST%n", path);
      output.printf("  orderpipe up %s --host HOST%n", path);
    }
    return 0;
  }

  private ClusterConfig createConfig() throws IOException {
    try {
      ClusterConfig config =
          placement
              .createConfig(
                  new SecureRandom().nextLong(),
                  accountCount,
                  gatewayCount,
                  partitionCount,
                  HostPlacementOptions.DEFAULT_BASE_PORT)
              .withTestCluster(testCluster);
      checkMemory(config);
      return datagramBytes == null ? config : config.withDatagramBytes(datagramBytes);
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput(e);
    }
  }

  /** The memory of other machines is unknown. The default size must only meet the minimum. */
  private void checkMemory(ClusterConfig config) {
    if (config.isSingleMachine()
        && !hasSparseAccounts
        && accountCount > ClusterConfig.DEFAULT_ACCOUNT_COUNT) {
      String nodeOptions = System.getenv().getOrDefault("ORDERPIPE_NODE_OPTIONS", "");
      new MemoryRequirement(config)
          .checkAccountsFit(
              config.getNodes().getFirst().address().getAddress(),
              HostInspector.predictNodeMemory(nodeOptions).machineBytes());
    }
  }
}
