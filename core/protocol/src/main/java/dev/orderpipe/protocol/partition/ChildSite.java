package dev.orderpipe.protocol.partition;

import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Ranges;
import dev.orderpipe.protocol.site.Site;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The first addresses of a split's child at one site.
 *
 * @param hosts by slot; each runs one node of every group
 * @param basePort a node's port is this plus its {@link NodeId} index
 */
public record ChildSite(long siteId, List<InetAddress> hosts, int basePort) {
  /** The primary and its standby. */
  private static final int MAX_SITE_COUNT = 2;

  private static final int ENCODED_BYTES =
      Long.BYTES + Character.BYTES + NodeId.GROUP_SIZE * Addresses.LENGTH;

  static final int MAX_LIST_BYTES = 1 + MAX_SITE_COUNT * ENCODED_BYTES;

  public ChildSite {
    hosts = List.copyOf(hosts);
    Ranges.checkRange("the size of hosts", hosts.size(), NodeId.GROUP_SIZE, NodeId.GROUP_SIZE);
    Ranges.checkRange("basePort", basePort, 1, Character.MAX_VALUE - NodeId.COUNT + 1);
  }

  public Site toSite() {
    return new Site(
        siteId,
        NodeId.ALL.stream()
            .map(
                node ->
                    new InetSocketAddress(hosts.get(node.replicaIndex()), basePort + node.index()))
            .toList());
  }

  static void writeList(List<ChildSite> sites, ByteBuffer output) {
    output.put((byte) sites.size());
    for (ChildSite site : sites) {
      output.putLong(site.siteId).putChar((char) site.basePort);
      site.hosts.forEach(host -> output.put(Addresses.encode(new InetSocketAddress(host, 0))));
    }
  }

  static List<ChildSite> readList(ByteBuffer input) {
    List<ChildSite> sites = new ArrayList<>();
    Buffer host = new Buffer(Addresses.LENGTH);
    for (int count = Objects.checkIndex(input.get(), MAX_SITE_COUNT + 1); count > 0; count--) {
      long siteId = input.getLong();
      int basePort = input.getChar();
      List<InetAddress> hosts = new ArrayList<>();
      while (hosts.size() < NodeId.GROUP_SIZE) {
        input.get(host.byteArray());
        hosts.add(Addresses.decode(host, 0, basePort).getAddress());
      }
      sites.add(new ChildSite(siteId, hosts, basePort));
    }
    return sites;
  }
}
