package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.transport.codec.FragmentEncoder;
import java.util.function.ObjIntConsumer;

/**
 * Splits a signed packet into datagrams. All but the last have equal lengths, so the kernel sends
 * them for the cost of one.
 */
final class PacketSplitter {
  /** The first byte of a fragment. */
  static final byte FORMAT = 0x46;

  private final FragmentEncoder header = new FragmentEncoder();
  private final Buffer datagram;

  PacketSplitter(TransportSettings settings) {
    datagram = new Buffer(settings.datagramBytes());
    header.wrap(datagram, 0).format(FORMAT).clusterId(settings.siteId());
  }

  /** Passes each datagram, with its length, to {@code sink}. A packet that fits is not split. */
  void splitPacket(Buffer packet, int length, ObjIntConsumer<Buffer> sink) {
    if (length <= datagram.capacity()) {
      sink.accept(packet, length);
      return;
    }
    header.packetId(packet.getLong(length - Long.BYTES)).packetLength(length);
    int maxPartLength = datagram.capacity() - FragmentEncoder.BLOCK_LENGTH;
    for (int offset = 0; offset < length; offset += maxPartLength) {
      int partLength = Math.min(maxPartLength, length - offset);
      header.startOffset(offset);
      datagram.putBytes(FragmentEncoder.BLOCK_LENGTH, packet, offset, partLength);
      sink.accept(datagram, FragmentEncoder.BLOCK_LENGTH + partLength);
    }
  }
}
