package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.Clock;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.transport.codec.FragmentDecoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Restores the packets of other nodes' {@link PacketSplitter}s. It holds at most {@value
 * #MAX_PACKET_COUNT} packets of at most 64 KiB, and takes memory only for those that are incomplete
 * at once. The caller authenticates the result.
 */
final class PacketAssembler {
  /** Jitter can interleave all packets of the sequencers' flow window. */
  private static final int MAX_PACKET_COUNT = 1024;

  /** After this time a missing fragment counts as lost. */
  private static final long ASSEMBLY_TIMEOUT_NS = 500_000_000;

  /** In the order of their first fragments. */
  private final List<PartialPacket> incompletePackets = new ArrayList<>();

  private final List<PartialPacket> freePackets = new ArrayList<>();

  private final FragmentDecoder fragment = new FragmentDecoder();
  private final Identity identity;
  private int partLength;

  PacketAssembler(Identity identity) {
    this.identity = identity;
  }

  /** Decodes a datagram. If the result is null, {@link #addFragment} may follow. */
  @Nullable Rejection decodeFragment(Buffer buffer, int offset, int length) {
    fragment.wrap(buffer, offset, FragmentDecoder.BLOCK_LENGTH, FragmentDecoder.SCHEMA_VERSION);
    partLength = length - FragmentDecoder.BLOCK_LENGTH;
    if (partLength <= 0 || fragment.startOffset() + partLength > fragment.packetLength()) {
      return Rejection.MALFORMED;
    }
    boolean isRecipient = identity.isNode() && fragment.clusterId() == identity.settings().siteId();
    return isRecipient ? null : Rejection.MISDIRECTED;
  }

  /** Stores the decoded fragment, and returns its packet, which is valid until the next call. */
  PartialPacket addFragment(Clock clock) {
    int index = incompletePackets.size() - 1;
    while (index >= 0 && !incompletePackets.get(index).isAwaiting(fragment)) {
      index--;
    }
    if (index < 0) {
      index = startPacket(clock.getMonotonicNs());
    }
    PartialPacket packet = incompletePackets.get(index);
    packet.addFragment(fragment, partLength);
    if (packet.isComplete()) {
      freePackets.add(incompletePackets.remove(index));
    }
    return packet;
  }

  /** Returns the index of the new packet. */
  private int startPacket(long nowNs) {
    while (incompletePackets.size() == MAX_PACKET_COUNT
        || (!incompletePackets.isEmpty()
            && nowNs - incompletePackets.getFirst().getStartNs() > ASSEMBLY_TIMEOUT_NS)) {
      freePackets.add(incompletePackets.removeFirst());
    }
    PartialPacket packet = freePackets.isEmpty() ? new PartialPacket() : freePackets.removeLast();
    packet.start(fragment, nowNs);
    incompletePackets.add(packet);
    return incompletePackets.size() - 1;
  }
}
