package dev.orderpipe.protocol.config;

import static dev.orderpipe.protocol.Ranges.checkRange;

import dev.orderpipe.protocol.NodeId;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;

/**
 * The rules by which slots move to other machines.
 *
 * @param spares the machines that take over the slots of dead ones
 * @param delay how long a node must be silent before a spare takes its slot
 * @param supervisorPort the same on every machine. Moved slots listen on the ports above it.
 */
public record ReplacementConfig(
    List<InetAddress> spares,
    Duration delay,
    int supervisorPort,
    int maxNodesPerSpare,
    FailureDomains domains) {
  public static final int MAX_SPARE_COUNT = 256;
  public static final int DEFAULT_DELAY_SECONDS = 300;
  public static final int DEFAULT_MAX_NODES_PER_SPARE = 8;

  public ReplacementConfig {
    spares = List.copyOf(spares);
    checkRange("the number of spares", spares.size(), 0, MAX_SPARE_COUNT);
    checkRange("refill_delay_seconds", delay.toSeconds(), delay.isPositive() ? 0 : 1, 1_000_000);
    checkRange("supervisor_port", supervisorPort, 1, HostAndPort.MAX_PORT);
    checkRange("max_nodes_per_spare", maxNodesPerSpare, 1, 1000);
  }

  /** Has no spares and no domains. The supervisor port follows the highest port of a node. */
  public static ReplacementConfig createDefault(List<PartitionConfig> partitions) {
    int highestPort =
        partitions.stream()
            .flatMap(partition -> partition.nodeAddresses().stream())
            .mapToInt(InetSocketAddress::getPort)
            .max()
            .orElse(0);
    return new ReplacementConfig(
        List.of(),
        Duration.ofSeconds(DEFAULT_DELAY_SECONDS),
        highestPort + 1,
        DEFAULT_MAX_NODES_PER_SPARE,
        FailureDomains.NONE);
  }

  public InetSocketAddress getSupervisorAddress(InetAddress host) {
    return new InetSocketAddress(host, supervisorPort);
  }

  /** Each slot of the cluster has its own port, so partitions can share a host without agreeing. */
  public InetSocketAddress getSlotAddress(InetAddress host, int partition, NodeId node) {
    return new InetSocketAddress(
        host, supervisorPort + 1 + partition * NodeId.COUNT + node.index());
  }

  public ReplacementConfig withSpares(List<InetAddress> spares, Duration delay) {
    return new ReplacementConfig(spares, delay, supervisorPort, maxNodesPerSpare, domains);
  }

  public ReplacementConfig withDomains(FailureDomains domains) {
    return new ReplacementConfig(spares, delay, supervisorPort, maxNodesPerSpare, domains);
  }
}
