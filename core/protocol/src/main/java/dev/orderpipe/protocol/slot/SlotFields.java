package dev.orderpipe.protocol.slot;

import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;

/** The encodings that slot tables and slot messages share. */
final class SlotFields {
  static final int ADDRESS_BYTES = Addresses.LENGTH + Character.BYTES;

  private SlotFields() {}

  static void writeNode(NodeId node, ByteBuffer output) {
    output.put((byte) node.index());
  }

  static NodeId readNode(ByteBuffer input) {
    return NodeId.ALL.get(input.get());
  }

  static void writeAddress(InetSocketAddress address, ByteBuffer output) {
    output.put(Addresses.encode(address)).putChar((char) address.getPort());
  }

  static InetSocketAddress readAddress(ByteBuffer input) {
    byte[] host = new byte[Addresses.LENGTH];
    input.get(host);
    return Addresses.decode(new Buffer(host), 0, input.getChar());
  }
}
