package dev.orderpipe.protocol.config;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Ranges;
import dev.orderpipe.protocol.slot.Assignment;
import dev.orderpipe.protocol.slot.SlotTable;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * The addresses of one partition's nodes.
 *
 * @param nodeAddresses those of {@code cluster.toml}, by {@link NodeId} index
 * @param slotTable the known replacements since then
 */
public record PartitionConfig(List<InetSocketAddress> nodeAddresses, SlotTable slotTable) {
  public PartitionConfig {
    nodeAddresses = List.copyOf(nodeAddresses);
    Ranges.checkRange("the node count", nodeAddresses.size(), NodeId.COUNT, NodeId.COUNT);
  }

  public PartitionConfig(List<InetSocketAddress> nodeAddresses) {
    this(nodeAddresses, SlotTable.INITIAL);
  }

  /** Returns the address of the slot's newest known instance. */
  public InetSocketAddress getAddress(NodeId node) {
    return slotTable
        .findAssignment(node)
        .map(Assignment::address)
        .orElse(nodeAddresses.get(node.index()));
  }

  /** Returns each host of the initial addresses once, in the order of first use. */
  static List<InetAddress> listHosts(List<PartitionConfig> partitions) {
    return partitions.stream()
        .flatMap(partition -> partition.nodeAddresses().stream())
        .map(InetSocketAddress::getAddress)
        .distinct()
        .toList();
  }
}
