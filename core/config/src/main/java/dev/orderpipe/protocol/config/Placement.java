package dev.orderpipe.protocol.config;

import static dev.orderpipe.protocol.NodeId.GROUP_SIZE;
import static java.util.Comparator.comparingInt;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Ranges;
import dev.orderpipe.protocol.Role;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Assigns nodes to hosts, and numbers each host's ports from a base port.
 *
 * <p>The unit of placement is a chain: the nodes of one slot in consecutive groups. Each set of
 * three parallel chains goes to the least loaded hosts of three failure domains. See
 * journal/placement.md.
 */
public final class Placement {
  private final HostPool pool;
  private final int chainLength;

  private Placement(List<Host> hosts, int basePort, int partitionCount) {
    pool = new HostPool(hosts, basePort);
    if (hosts.size() != 1 && pool.getDomainCount() < GROUP_SIZE) {
      throw new IllegalArgumentException(
          "hosts must list 1 machine, or at least %d in different failure domains, but lists %d in %d"
              .formatted(GROUP_SIZE, hosts.size(), pool.getDomainCount()));
    }
    chainLength = selectChainLength(partitionCount * NodeId.COUNT, hosts.size());
  }

  /** Places the nodes on hosts that fail independently. */
  public static List<PartitionConfig> placeNodes(
      List<String> hostNames, int basePort, int partitionCount) {
    List<Host> hosts = hostNames.stream().map(name -> Host.resolve(name, null)).toList();
    return placeNodesOn(hosts, basePort, partitionCount);
  }

  public static List<PartitionConfig> placeNodesOn(
      List<Host> hosts, int basePort, int partitionCount) {
    Ranges.checkRange("partitions", partitionCount, 1, ClusterConfig.MAX_PARTITION_COUNT);
    PlacementRules.checkHosts(hosts);
    Placement placement = new Placement(hosts, basePort, partitionCount);
    return Stream.generate(placement::placePartition).limit(partitionCount).toList();
  }

  /** Returns the longest length that leaves no host unused and does not raise the highest load. */
  private static int selectChainLength(int nodeCount, int hostCount) {
    int length = Role.ALL.size();
    while (length > 1
        && (nodeCount / length < hostCount || Math.ceilDiv(nodeCount, hostCount) % length != 0)) {
      length /= 2;
    }
    return length;
  }

  private PartitionConfig placePartition() {
    List<InetSocketAddress> addresses = new ArrayList<>();
    List<HostPool.Entry> hosts = List.of();
    for (Role role : Role.ALL) {
      if (role.index() % chainLength == 0) {
        hosts = balanceSlots(pool.selectHosts(role), role);
      }
      for (NodeId node : NodeId.getGroup(role)) {
        addresses.add(hosts.get(node.replicaIndex()).addNode(node));
      }
    }
    return new PartitionConfig(addresses);
  }

  /** The view number determines the leader's slot, so spreading each slot spreads the leaders. */
  private static List<HostPool.Entry> balanceSlots(List<HostPool.Entry> hosts, Role role) {
    return IntStream.range(0, GROUP_SIZE)
        .mapToObj(distance -> rotateHosts(hosts, distance))
        .min(comparingInt(rotation -> sumSquaredSlotCounts(rotation, role)))
        .orElseThrow();
  }

  private static List<HostPool.Entry> rotateHosts(List<HostPool.Entry> hosts, int distance) {
    List<HostPool.Entry> rotation = new ArrayList<>(hosts);
    Collections.rotate(rotation, -distance);
    return rotation;
  }

  private static int sumSquaredSlotCounts(List<HostPool.Entry> hosts, Role role) {
    return NodeId.getGroup(role).stream()
        .mapToInt(node -> hosts.get(node.replicaIndex()).getSlotCount(node))
        .map(count -> count * count)
        .sum();
  }
}
