package dev.orderpipe.protocol.config;

import dev.orderpipe.protocol.Limits;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.util.List;

/** The defaults of the {@link ClusterConfig} fields that depend on the hosts of the nodes. */
record NetworkDefaults(int datagramBytes, boolean compression) {
  // The UDP payloads that fit an MTU of 1,500 bytes.
  private static final int IPV4_DATAGRAM_BYTES = 1472;
  private static final int IPV6_DATAGRAM_BYTES = 1452;

  /**
   * Compression halves the bytes between nodes, but adds its processor time to every hop, and so is
   * off. Turn it on if the network's bandwidth limits the rate; see journal/data-path.md.
   */
  static NetworkDefaults of(List<PartitionConfig> partitions) {
    List<InetAddress> hosts = PartitionConfig.listHosts(partitions);
    return new NetworkDefaults(selectDatagramBytes(hosts), /* compression= */ false);
  }

  private static int selectDatagramBytes(List<InetAddress> hosts) {
    if (hosts.stream().allMatch(InetAddress::isLoopbackAddress)) {
      return Limits.MAX_DATAGRAM_BYTES;
    }
    boolean usesIpv6 = hosts.stream().anyMatch(Inet6Address.class::isInstance);
    return usesIpv6 ? IPV6_DATAGRAM_BYTES : IPV4_DATAGRAM_BYTES;
  }
}
