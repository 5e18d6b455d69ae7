package dev.orderpipe.protocol.config;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The supervisors to ask for a partition's slot table: those of its own hosts, and then those of
 * the spares.
 *
 * @param countPerSearch how many of {@code addresses} to ask at a time, in rotation
 */
record SupervisorSearch(List<InetSocketAddress> addresses, int countPerSearch) {
  /** A client may search for all partitions at once, so with many each asks few spares. */
  private static final int MIN_SPARES_PER_SEARCH = 4;

  static SupervisorSearch of(
      List<PartitionConfig> partitions, int partition, ReplacementConfig replacement) {
    List<InetAddress> hosts = PartitionConfig.listHosts(List.of(partitions.get(partition)));
    int sparesPerSearch =
        Math.max(MIN_SPARES_PER_SEARCH, ReplacementConfig.MAX_SPARE_COUNT / partitions.size());
    List<InetAddress> spares = new ArrayList<>(replacement.spares());
    Collections.rotate(spares, partition * sparesPerSearch);
    List<InetSocketAddress> addresses =
        Stream.concat(hosts.stream(), spares.stream())
            .distinct()
            .map(replacement::getSupervisorAddress)
            .toList();
    return new SupervisorSearch(
        addresses.size() == 1 ? List.of() : addresses, hosts.size() + sparesPerSearch);
  }
}
