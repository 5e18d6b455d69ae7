package dev.orderpipe.client;

import dev.orderpipe.io.Network;
import java.net.InetSocketAddress;

/** What this machine knows of a UDP port. The kernel frees a port however its process ends. */
enum PortState {
  FREE,
  BOUND,
  /** The address belongs to another machine or network namespace. */
  REMOTE;

  /** Binds {@code address} briefly, and sends nothing. */
  static PortState probePort(Network network, InetSocketAddress address) {
    if (network.canBindDatagramSocket(address)) {
      return FREE;
    }

    return network.canBindDatagramSocket(new InetSocketAddress(address.getAddress(), 0))
        ? BOUND
        : REMOTE;
  }
}
