package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.transport.codec.FragmentDecoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Restores the packets of other nodes' {@link PacketSplitter}s. It keeps {@value
 * #PACKETS_PER_SOURCE} incomplete packets per node, of at most 64 KiB each. The caller
 * authenticates the result.
 */
final class PacketAssembler {
  /** Covers the reordering of datagrams across consecutive packets. */
  private static final int PACKETS_PER_SOURCE = 4;

  /** By source, the most recently started first. */
  private final PartialPacket[][] packets = new PartialPacket[NodeId.COUNT][PACKETS_PER_SOURCE];

  private final FragmentDecoder fragment = new FragmentDecoder();
  private final Identity identity;
  private int partLength;

  PacketAssembler(Identity identity) {
    this.identity = identity;
    for (PartialPacket[] sourcePackets : packets) {
      Arrays.setAll(sourcePackets, _ -> new PartialPacket());
    }
  }

  /** Decodes a datagram. If the result is null, {@link #addFragment} may follow. */
  @Nullable Rejection decodeFragment(Buffer buffer, int offset, int length) {
    fragment.wrap(buffer, offset, FragmentDecoder.BLOCK_LENGTH, FragmentDecoder.SCHEMA_VERSION);
    partLength = length - FragmentDecoder.BLOCK_LENGTH;
    if (partLength <= 0 || fragment.startOffset() + partLength > fragment.packetLength()) {
      return Rejection.MALFORMED;
    }
    boolean isRecipient =
        identity.isNode()
            && Endpoints.isNode(fragment.source())
            && fragment.clusterId() == identity.settings().clusterId();
    return isRecipient ? null : Rejection.MISDIRECTED;
  }

  /** Stores the decoded fragment, and returns its packet, which is valid until the next call. */
  PartialPacket addFragment() {
    PartialPacket packet = selectPacket(packets[fragment.source()]);
    packet.addFragment(fragment, partLength);
    return packet;
  }

  private PartialPacket selectPacket(PartialPacket[] candidates) {
    int reusableIndex = candidates.length - 1;
    for (int i = candidates.length - 1; i >= 0; i--) {
      if (candidates[i].isAwaiting(fragment)) {
        return candidates[i];
      }
      reusableIndex = candidates[i].isComplete() ? i : reusableIndex;
    }
    PartialPacket packet = candidates[reusableIndex];
    System.arraycopy(candidates, 0, candidates, 1, reusableIndex);
    candidates[0] = packet;
    packet.start(fragment);
    return packet;
  }
}
