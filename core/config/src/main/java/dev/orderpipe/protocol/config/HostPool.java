package dev.orderpipe.protocol.config;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.groupingBy;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Hosts, and what a {@link Placement} has assigned to them so far. */
final class HostPool {
  /** One host of the pool. */
  static final class Entry {
    private final int[] slotCounts = new int[NodeId.COUNT];
    private final int[] roleCounts = new int[Role.ALL.size()];
    private final Host host;
    private int nextPort;

    private Entry(Host host, int basePort) {
      this.host = host;
      nextPort = basePort;
    }

    InetSocketAddress addNode(NodeId node) {
      slotCounts[node.index()]++;
      roleCounts[node.role().index()]++;
      return HostAndPort.createAddress(host, nextPort++);
    }

    /** Returns the number of partitions whose {@code node} is on this host. */
    int getSlotCount(NodeId node) {
      return slotCounts[node.index()];
    }

    private Object getDomainKey() {
      return host.domain() == null ? host.address() : host.domain();
    }
  }

  private final List<Entry> entries;

  HostPool(List<Host> hosts, int basePort) {
    entries = interleaveDomains(hosts).stream().map(host -> new Entry(host, basePort)).toList();
  }

  /** A host without a domain counts as a domain of its own. */
  long getDomainCount() {
    return entries.stream().map(Entry::getDomainKey).distinct().count();
  }

  /**
   * Returns the least loaded hosts of three domains, preferring those with few nodes of {@code
   * role}. A pool of one host returns it three times.
   */
  List<Entry> selectHosts(Role role) {
    List<Entry> selected = new ArrayList<>();
    List<Object> usedDomains = new ArrayList<>();
    Comparator<Entry> preference =
        Comparator.<Entry, Boolean>comparing(entry -> usedDomains.contains(entry.getDomainKey()))
            .thenComparingInt(entry -> entry.nextPort)
            .thenComparingInt(entry -> entry.roleCounts[role.index()]);
    while (selected.size() < NodeId.GROUP_SIZE) {
      selected.add(entries.stream().min(preference).orElseThrow());
      usedDomains.add(selected.getLast().getDomainKey());
    }
    return selected;
  }

  /** Spreads each domain evenly over the list, so that a large domain is not left for last. */
  private static List<Host> interleaveDomains(List<Host> hosts) {
    Map<Host, Double> positions = new HashMap<>();
    for (List<Host> domain :
        hosts.stream().collect(groupingBy(host -> Optional.ofNullable(host.domain()))).values()) {
      for (int index = 0; index < domain.size(); index++) {
        positions.put(domain.get(index), (index + 0.5) / domain.size());
      }
    }
    return hosts.stream().sorted(comparingDouble(positions::get)).toList();
  }
}
