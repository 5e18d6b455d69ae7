package dev.orderpipe.node.memory;

import dev.orderpipe.control.policy.OpenOrderLimitPolicy;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.tuning.HostMemory;
import java.net.InetAddress;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The memory that the configured accounts and open orders need: a {@link MemoryBudget} inverted.
 */
public final class MemoryRequirement {
  private static final long MIB = 1 << 20;
  private static final long MAX_MIB = 1L << 30;

  private final ClusterConfig cluster;

  public MemoryRequirement(ClusterConfig cluster) {
    this.cluster = cluster;
  }

  /** Returns one sentence about the machine with a risk replica that needs the most. */
  public String describeRequirement() {
    long maxOpenOrders = cluster.limits().maxOpenOrders();
    return "A machine needs %,d MiB for %,d accounts with two positions each, and %,d MiB to also reach %,d open orders per partition."
        .formatted(
            computeHighestMib(0),
            cluster.accountCount(),
            computeHighestMib(maxOpenOrders),
            maxOpenOrders);
  }

  /**
   * Throws an {@link IllegalArgumentException} unless the risk replicas on {@code host} can hold
   * all accounts.
   */
  public void checkAccountsFit(InetAddress host, long machineBytes) {
    long requiredMib = computeRequiredMib(host, 0);
    if (requiredMib * MIB > machineBytes) {
      throw new IllegalArgumentException(
          "%,d accounts need %,d MiB of memory on %s, but it has %,d MiB; add memory or partitions, or pass --sparse-accounts if most numbers stay unused"
              .formatted(
                  cluster.accountCount(), requiredMib, host.getHostAddress(), machineBytes / MIB));
    }
  }

  /** Returns the least memory of {@code host} for the accounts and {@code openOrderCount}. */
  long computeRequiredMib(InetAddress host, long openOrderCount) {
    long capacity =
        OpenOrderLimitPolicy.computeRequiredCapacity(
            cluster.accountCount() / cluster.getPartitionCount(), openOrderCount);
    long lowMib = 0;
    long highMib = MAX_MIB;
    while (highMib - lowMib > 1) {
      long middleMib = (lowMib + highMib) / 2;
      HostMemory memory = new HostMemory(middleMib * MIB, middleMib * MIB / 2);
      MemoryBudget budget = new MemoryBudget(memory, cluster, host, Set.of());
      if (budget.findMissingHeadroom().isEmpty() && budget.getOpenOrderCapacity() >= capacity) {
        highMib = middleMib;
      } else {
        lowMib = middleMib;
      }
    }
    return highMib;
  }

  private long computeHighestMib(long openOrderCount) {
    return cluster.getNodes().stream()
        .filter(node -> node.id().role() == Role.RISK)
        .map(node -> node.address().getAddress())
        .distinct()
        .collect(
            Collectors.toMap(
                host -> NodeCounts.countCurrentNodes(cluster, host, Set.of()),
                host -> host,
                (first, _) -> first))
        .values()
        .stream()
        .mapToLong(host -> computeRequiredMib(host, openOrderCount))
        .max()
        .orElseThrow();
  }
}
