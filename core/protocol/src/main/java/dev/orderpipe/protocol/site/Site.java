package dev.orderpipe.protocol.site;

import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Ranges;
import dev.orderpipe.protocol.Role;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The 12 nodes of one partition at one site.
 *
 * @param id names the site in every datagram to and from its nodes
 * @param nodeAddresses by {@link NodeId} index; empty only in {@link #NONE}
 */
public record Site(long id, List<InetSocketAddress> nodeAddresses) {
  public static final Site NONE = new Site(0, List.of());
  public static final int ENCODED_BYTES =
      Long.BYTES + 1 + NodeId.COUNT * (Addresses.LENGTH + Character.BYTES);

  public Site {
    nodeAddresses = List.copyOf(nodeAddresses);
    if (!nodeAddresses.isEmpty()) {
      Ranges.checkRange(
          "the size of nodeAddresses", nodeAddresses.size(), NodeId.COUNT, NodeId.COUNT);
    }
  }

  public boolean exists() {
    return !nodeAddresses.isEmpty();
  }

  public InetSocketAddress getSequencerAddress(int replicaIndex) {
    return nodeAddresses.get(NodeId.of(Role.SEQUENCER, replicaIndex).index());
  }

  public void writeTo(ByteBuffer output) {
    output.putLong(id).put(Flags.encode(exists()));
    for (InetSocketAddress address : nodeAddresses) {
      output.put(Addresses.encode(address)).putChar((char) address.getPort());
    }
  }

  public static Site readFrom(ByteBuffer input) {
    long id = input.getLong();
    int nodeCount = input.get() == 0 ? 0 : NodeId.COUNT;
    List<InetSocketAddress> addresses = new ArrayList<>(nodeCount);
    Buffer host = new Buffer(Addresses.LENGTH);
    while (addresses.size() < nodeCount) {
      input.get(host.byteArray());
      addresses.add(Addresses.decode(host, 0, input.getChar()));
    }
    return new Site(id, addresses);
  }
}
