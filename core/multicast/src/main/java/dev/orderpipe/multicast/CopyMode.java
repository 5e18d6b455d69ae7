package dev.orderpipe.multicast;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.transport.Transport;

/** How a sender serves a receiver that has not subscribed. Both derive it from the placement. */
enum CopyMode {
  IMMEDIATE,
  /** The receiver has a source on its own machine, so several rounds share a packet. */
  DEFERRED,
  /** The receiver gets the batches from another sender, and only deferred marks from this. */
  MARKS_ONLY;

  static CopyMode select(Transport transport, NodeId sender, NodeId receiver) {
    NodeId source = findSource(transport, sender.role(), receiver);
    if (sender.role() == Role.SEQUENCER) {
      return sender.replicaIndex() == source.replicaIndex() ? IMMEDIATE : MARKS_ONLY;
    }
    return transport.isSameHost(source, receiver) && !transport.isSameHost(sender, receiver)
        ? DEFERRED
        : IMMEDIATE;
  }

  /**
   * No answer waits for an ejected receiver, and it may be short of processor time. So other
   * machines send it only the copy that it subscribes to, and coalesce that.
   */
  CopyMode adjust(boolean isSubscribed, boolean isEjected) {
    if (this == IMMEDIATE || !isEjected) {
      return isSubscribed ? IMMEDIATE : this;
    }
    return isSubscribed ? DEFERRED : MARKS_ONLY;
  }

  /**
   * Returns the one sender whose copy suffices for {@code receiver}: that in its own replica index.
   * The log needs no confirmation, so a sequencer on its machine takes precedence.
   */
  static NodeId findSource(Transport transport, Role senderRole, NodeId receiver) {
    for (int i = 0; senderRole == Role.SEQUENCER && i < NodeId.GROUP_SIZE; i++) {
      NodeId sequencer = NodeId.of(senderRole, (receiver.replicaIndex() + i) % NodeId.GROUP_SIZE);
      if (transport.isSameHost(sequencer, receiver)) {
        return sequencer;
      }
    }
    return NodeId.of(senderRole, receiver.replicaIndex());
  }
}
