package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.slot.Assignment;
import dev.orderpipe.protocol.slot.SlotTable;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** The address and generation of each slot. Any thread may read; only the polling thread writes. */
final class NodeDirectory {
  private final List<InetSocketAddress> addresses;
  private final AtomicIntegerArray generations = new AtomicIntegerArray(NodeId.COUNT);
  private volatile SlotTable table = SlotTable.INITIAL;

  /** A copy of the table's version, which every datagram needs. */
  private volatile int version;

  NodeDirectory(TransportSettings settings) {
    addresses = new CopyOnWriteArrayList<>(settings.nodeAddresses());
    setTable(settings.slotTable());
  }

  InetSocketAddress getAddress(NodeId node) {
    return addresses.get(node.index());
  }

  SlotTable getTable() {
    return table;
  }

  int getVersion() {
    return version;
  }

  /** An occupant stops before it adopts the table that replaces it, so its version stays lower. */
  boolean isFenced(NodeId node, int senderVersion) {
    return senderVersion < version && senderVersion < generations.get(node.index());
  }

  void setTable(SlotTable newTable) {
    for (Assignment assignment : newTable.assignments()) {
      addresses.set(assignment.node().index(), assignment.address());
      generations.set(assignment.node().index(), assignment.generation());
    }
    table = newTable;
    version = newTable.getVersion();
  }
}
