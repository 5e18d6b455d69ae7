package dev.orderpipe.cli.support;

import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.FailureDomains;
import dev.orderpipe.protocol.config.Host;
import dev.orderpipe.protocol.config.PartitionConfig;
import dev.orderpipe.protocol.config.Placement;
import dev.orderpipe.protocol.config.PlacementRules;
import dev.orderpipe.protocol.config.ReplacementConfig;
import dev.orderpipe.supervisor.hosts.HostFile;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options that determine where nodes run, as a picocli mixin. */
public final class HostPlacementOptions {
  public static final int DEFAULT_BASE_PORT = 9100;

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST",
      showDefaultValue = Visibility.NEVER,
      description = "One machine, or at least three. By default 127.0.0.1.")
  private List<String> hostNames = List.of();

  @Option(
      names = "--spares",
      split = ",",
      paramLabel = "HOST",
      showDefaultValue = Visibility.NEVER,
      description = "Further machines, which take over the slots of dead ones.")
  private List<String> spareNames = List.of();

  @Option(
      names = "--host-file",
      paramLabel = "FILE",
      description = "Instead of --hosts and --spares: one 'HOST [DOMAIN] [spare]' per line.")
  private @Nullable Path hostFile;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description =
          "The first UDP and TCP port on each machine. Each node takes one. By default 9100, or"
              + " above the ports of a primary on this machine.")
  private @Nullable Integer basePort;

  @Option(
      names = "--refill-delay",
      paramLabel = "SECONDS",
      defaultValue = "" + ReplacementConfig.DEFAULT_DELAY_SECONDS,
      description = "How long a node must be silent before a spare takes its slot.")
  private int replacementDelaySeconds;

  public boolean hasHosts() {
    return hostFile != null || !hostNames.isEmpty();
  }

  public ClusterConfig createConfig(
      long clusterId, long accountCount, int gatewayCount, int partitionCount, int defaultBasePort)
      throws IOException {
    HostFile hosts = readHosts();
    List<Host> allHosts =
        Stream.concat(hosts.nodeHosts().stream(), hosts.spareHosts().stream()).toList();
    PlacementRules.checkHosts(allHosts);
    List<PartitionConfig> partitions =
        Placement.placeNodesOn(
            hosts.nodeHosts(),
            Objects.requireNonNullElse(basePort, defaultBasePort),
            partitionCount);
    ReplacementConfig replacement =
        ReplacementConfig.createDefault(partitions)
            .withSpares(
                hosts.spareHosts().stream().map(Host::address).toList(),
                Duration.ofSeconds(replacementDelaySeconds))
            .withDomains(FailureDomains.of(allHosts));
    return ClusterConfig.createDefault(clusterId, accountCount, gatewayCount, partitions)
        .withReplacementConfig(replacement);
  }

  private HostFile readHosts() throws IOException {
    if (hostFile == null) {
      return new HostFile(
          resolveHosts(hostNames.isEmpty() ? List.of("127.0.0.1") : hostNames),
          resolveHosts(spareNames));
    }
    if (!hostNames.isEmpty() || !spareNames.isEmpty()) {
      throw CommandException.forBadInput("--host-file excludes --hosts and --spares");
    }
    return HostFile.readHosts(hostFile);
  }

  private static List<Host> resolveHosts(List<String> names) {
    return names.stream().map(name -> Host.resolve(name.strip(), null)).toList();
  }
}
