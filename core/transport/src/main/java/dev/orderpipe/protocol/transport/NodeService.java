package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.Agent;
import dev.orderpipe.protocol.NodeStatus;

/**
 * The logic of one node. Each cycle of the polling thread delivers the received messages, calls
 * {@link #doWork} and flushes the transport.
 */
public interface NodeService extends Agent, MessageHandler {
  NodeStatus getStatus();

  /**
   * Returns until when a {@link WakeUpFilter} may defer this node's timers and datagrams, or 0.
   * {@code proposedNs} follows from the latest round that the node has received.
   */
  default long getDeferralEndNs(long proposedNs) {
    return 0;
  }

  /** Makes a leader give up its view, and has no effect on any other node. */
  default void handOverLeadership() {}
}
