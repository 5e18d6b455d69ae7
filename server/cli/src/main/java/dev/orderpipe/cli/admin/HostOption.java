package dev.orderpipe.cli.admin;

import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.Host;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.PlacementRules;
import dev.orderpipe.supervisor.Ports;
import dev.orderpipe.supervisor.support.CommandException;
import java.net.InetAddress;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --host} option, as a picocli mixin. */
final class HostOption {
  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "This machine's name or address. Default: every local host in cluster.toml.")
  private @Nullable String host;

  /** Prefers the address that {@code cluster.toml} gives the name to a name lookup. */
  static InetAddress resolveHost(ClusterConfig config, String name) {
    try {
      return config.getHosts().stream()
          .filter(listed -> listed.getName().equals(name))
          .findAny()
          .orElseGet(() -> resolveUnlistedHost(config, name))
          .address();
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput(e);
    }
  }

  private static Host resolveUnlistedHost(ClusterConfig config, String name) {
    Host unlisted = Host.resolve(name, null);
    PlacementRules.checkReachable(config.getHosts().getFirst().address(), unlisted.address());
    return unlisted;
  }

  static InetAddress resolveLocalHost(ClusterConfig config, String name) {
    InetAddress address = resolveHost(config, name);
    if (!Ports.isLocal(address)) {
      throw CommandException.forBadInput("host " + name + " is not an address of this machine");
    }
    return address;
  }

  boolean isPresent() {
    return host != null;
  }

  /** Returns the addresses of this machine that the command applies to; at least one. */
  List<InetAddress> selectHosts(ClusterConfig config) {
    if (host != null) {
      return List.of(resolveLocalHost(config, host));
    }
    List<InetAddress> hosts =
        Stream.concat(
                config.getHosts().stream().map(Host::address),
                config.getNodes().stream().map(node -> node.address().getAddress()))
            .distinct()
            .filter(Ports::isLocal)
            .toList();
    if (hosts.isEmpty()) {
      throw CommandException.forBadInput("no host in cluster.toml is an address of this machine");
    }
    return hosts;
  }

  /** Returns the nodes of this machine; none for an idle spare. */
  List<NodeConfig> selectNodes(ClusterConfig config) {
    return selectHosts(config).stream()
        .flatMap(local -> config.getNodesOn(local).stream())
        .toList();
  }
}
