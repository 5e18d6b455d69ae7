package dev.orderpipe.protocol.slot;

import dev.orderpipe.protocol.NodeId;
import java.net.InetSocketAddress;

/**
 * The instance of a slot that has been replaced.
 *
 * @param generation the version of the {@link SlotTable} that first held this assignment
 */
public record Assignment(NodeId node, int generation, InetSocketAddress address) {}
