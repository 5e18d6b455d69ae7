package dev.orderpipe.protocol.config;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static net.jqwik.api.GenerationMode.EXHAUSTIVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class PlacementTest {
  @Property(generation = EXHAUSTIVE)
  void usesEveryHostWithTheLowestPossibleMaximumLoad(
      @ForAll @IntRange(min = 3, max = 60) int hostCount,
      @ForAll @IntRange(min = 1, max = 20) int partitionCount) {
    ClusterConfig config = createConfig(createHosts(0, hostCount, 1), partitionCount);

    int nodeCount = config.getNodes().size();
    assertThat(countByHost(config.getNodes().stream().map(NodeConfig::address)))
        .hasSize(Math.min(hostCount, nodeCount))
        .allMatch(count -> count <= Math.ceilDiv(nodeCount, hostCount));
  }

  @Property(generation = EXHAUSTIVE)
  void keepsTheLoadEvenOverDomainsOfEqualSize(
      @ForAll @IntRange(min = 3, max = 7) int domainCount,
      @ForAll @IntRange(min = 1, max = 8) int domainSize,
      @ForAll @IntRange(min = 1, max = 20) int partitionCount) {
    List<Host> hosts = createHosts(0, domainCount, domainSize);

    ClusterConfig config = createConfig(hosts, partitionCount);

    assertThat(countByHost(config.getNodes().stream().map(NodeConfig::address)))
        .allMatch(count -> count <= Math.ceilDiv(partitionCount * NodeId.COUNT, hosts.size()));
  }

  @Property(generation = EXHAUSTIVE)
  void spreadsTheLeadersOfEveryView(
      @ForAll @IntRange(min = 3, max = 30) int hostCount,
      @ForAll @IntRange(min = 1, max = 40) int partitionCount) {
    ClusterConfig config = createConfig(createHosts(0, hostCount, 1), partitionCount);

    for (NodeId leader : NodeId.getGroup(Role.SEQUENCER)) {
      assertThat(
              countByHost(
                  config.partitions().stream().map(partition -> partition.getAddress(leader))))
          .allMatch(count -> count <= Math.ceilDiv(partitionCount, hostCount) + 1);
    }
  }

  @Test
  void keepsEachChainOnOneHost() {
    ClusterConfig config = createConfig(createHosts(0, 3, 4), 4);

    for (PartitionConfig partition : config.partitions()) {
      assertThat(countByHost(partition.nodeAddresses().stream())).containsExactly(4L, 4L, 4L);
    }
  }

  @Test
  void rejectsTooFewDomainsAndUnusableHosts() {
    assertThatThrownBy(() -> createConfig(createHosts(0, 2, 5), 1))
        .hasMessageContaining("at least 3 in different failure domains, but lists 10 in 2");
    List<String> repeated = List.of("127.0.0.1", "127.0.0.2", "127.0.0.1");
    assertThatThrownBy(() -> Placement.placeNodes(repeated, 9100, 1))
        .hasMessageContaining("same IP address");
    List<String> mixed = List.of("192.0.2.1", "192.0.2.2", "127.0.1.1");
    assertThatThrownBy(() -> Placement.placeNodes(mixed, 9100, 1)).hasMessageContaining("loopback");
  }

  private static List<Host> createHosts(int firstIndex, int domainCount, int domainSize) {
    return IntStream.range(0, domainCount * domainSize)
        .mapToObj(i -> Host.resolve("192.0.2." + (firstIndex + i), "rack-" + i / domainSize))
        .toList();
  }

  private static ClusterConfig createConfig(List<Host> hosts, int partitionCount) {
    List<PartitionConfig> partitions = Placement.placeNodesOn(hosts, 9100, partitionCount);
    ClusterConfig config =
        ClusterConfig.createDefault(1, 1, 1, partitions)
            .withReplacementConfig(
                ReplacementConfig.createDefault(partitions).withDomains(FailureDomains.of(hosts)));
    PlacementRules.checkPlacement(config);
    return config;
  }

  private static Collection<Long> countByHost(Stream<InetSocketAddress> addresses) {
    return addresses.collect(groupingBy(InetSocketAddress::getAddress, counting())).values();
  }
}
