package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.slot.SlotTable;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * What the nodes and clients of one partition agree on.
 *
 * @param nodeAddresses the initial addresses, by {@link NodeId} index
 * @param datagramBytes the largest UDP payload to send
 * @param compressesBursts whether to compress packets between nodes that exceed one datagram
 * @param slotTable the newest known replacements, which override {@code nodeAddresses}
 * @param supervisorAddresses where to ask for a newer table if no sequencer answers
 * @param supervisorsPerSearch how many of them to ask at a time, in rotation
 * @param siteId names the site of {@code nodeAddresses} in datagrams; {@code clusterId} at the
 *     first site
 */
public record TransportSettings(
    long clusterId,
    int partition,
    List<InetSocketAddress> nodeAddresses,
    int datagramBytes,
    boolean compressesBursts,
    SlotTable slotTable,
    List<InetSocketAddress> supervisorAddresses,
    int supervisorsPerSearch,
    long siteId) {
  /** Describes a partition without compression, replacements and supervisors. */
  public TransportSettings(
      long clusterId, int partition, List<InetSocketAddress> nodeAddresses, int datagramBytes) {
    this(
        clusterId,
        partition,
        nodeAddresses,
        datagramBytes,
        false,
        SlotTable.INITIAL,
        List.of(),
        0,
        clusterId);
  }

  public TransportSettings {
    nodeAddresses = List.copyOf(nodeAddresses);
    supervisorAddresses = List.copyOf(supervisorAddresses);
    if (nodeAddresses.size() != NodeId.COUNT) {
      throw new IllegalArgumentException(
          "nodeAddresses must have " + NodeId.COUNT + " entries, but has " + nodeAddresses.size());
    }
  }

  int getPacketBytes() {
    return Limits.getPacketBytes(datagramBytes);
  }
}
