package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.site.Site;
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

  private volatile long siteId;

  NodeDirectory(TransportSettings settings) {
    addresses = new CopyOnWriteArrayList<>(settings.nodeAddresses());
    siteId = settings.siteId();
    setTable(settings.slotTable());
  }

  long getSiteId() {
    return siteId;
  }

  /** Replaces all addresses. The new site's nodes then supply their slot table. */
  void setSite(Site site) {
    for (int index = 0; index < NodeId.COUNT; index++) {
      addresses.set(index, site.nodeAddresses().get(index));
      generations.set(index, 0);
    }
    siteId = site.id();
    setTable(SlotTable.INITIAL);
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

  /** An instance stops before it adopts the table that replaces it, so its version stays lower. */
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
