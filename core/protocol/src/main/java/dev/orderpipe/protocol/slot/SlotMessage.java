package dev.orderpipe.protocol.slot;

import dev.orderpipe.protocol.NodeId;
import java.net.InetAddress;

/** A message about the location of a partition's slots. Each may be lost, delayed or repeated. */
public sealed interface SlotMessage
    permits KeyMessage,
        SiteMessage,
        SlotMessage.TableRequest,
        SlotMessage.TableUpdate,
        SlotMessage.HostRequest,
        SlotMessage.HostResponse,
        SlotMessage.ReplaceRequest,
        SlotMessage.ReplaceResponse {
  /** To a node or a supervisor, which answers if its table is newer than {@code knownVersion}. */
  record TableRequest(int knownVersion) implements SlotMessage {}

  /** A committed table. Its sequencer slots are on the disk of some sequencer. */
  record TableUpdate(SlotTable table) implements SlotMessage {}

  /**
   * Leader to supervisor: reserve room for the slot if the host has at most {@code maxNodeCount}
   * nodes, and the memory for {@code openOrderCapacity} in each of its risk replicas.
   */
  record HostRequest(long nonce, NodeId node, int maxNodeCount, long openOrderCapacity)
      implements SlotMessage {
    /** A value of {@code maxNodeCount} that only asks for the node count. */
    public static final int QUERY = -1;
  }

  /** {@code nodeCount} covers the host's nodes and reservations, without the requested slot. */
  record HostResponse(long nonce, int nodeCount, boolean reserved, boolean saturated)
      implements SlotMessage {
    /**
     * The {@code nodeCount} of a host that lacks the memory or the disk space for the slot. It
     * exceeds every limit.
     */
    public static final int TOO_SMALL = Integer.MAX_VALUE;

    /** The response of a host that has the processor time for one more node. */
    public HostResponse(long nonce, int nodeCount, boolean reserved) {
      this(nonce, nodeCount, reserved, /* saturated= */ false);
    }
  }

  /**
   * Operator to leader. It takes effect only with the {@code token} of a {@link ReplaceResponse},
   * which is valid for one attempt, so a replayed request has no effect.
   */
  record ReplaceRequest(long nonce, long token, NodeId node, InetAddress host)
      implements SlotMessage {}

  record ReplaceResponse(long nonce, long token, ReplaceResult result) implements SlotMessage {}
}
