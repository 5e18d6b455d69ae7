package dev.orderpipe.node.slot;

import dev.orderpipe.protocol.config.HostAndPort;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.slot.Assignment;

/** Stops a node whose slot has another instance. The node must not be started again. */
public final class FencedException extends RuntimeException {
  FencedException(NodeConfig node, Assignment successor) {
    super(
        "%s on %s is fenced: its slot has moved to %s (generation %d)"
            .formatted(
                node.name(),
                node.formatAddress(),
                HostAndPort.format(successor.address()),
                successor.generation()));
  }
}
