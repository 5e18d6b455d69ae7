package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.NodeId;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** The authenticated origin of a message. */
public interface Sender {
  /** Returns the sending node, or null for a client. */
  @Nullable NodeId getNode();

  /** Returns 0 for an operator, the ID of a gateway, or a negative number for a node. */
  int getPrincipal();

  /** Returns the datagram's source address. A client has proved that it receives there. */
  InetSocketAddress getAddress();

  /** Returns the random number that identifies the sender's {@link Transport} instance. */
  long getBootId();

  /** Returns the version in which the message is encoded, and in which a client is answered. */
  int getVersion();

  /** Returns whether the sender knows of a replacement that this process has not adopted. */
  boolean hasNewerSlotTable();
}
