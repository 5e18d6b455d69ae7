package dev.orderpipe.protocol.config;

import dev.orderpipe.protocol.NodeId;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What every placement must satisfy, whether {@code init} or an operator wrote it. */
public final class PlacementRules {
  private PlacementRules() {}

  /** Checks that the hosts are different machines that can reach each other. */
  public static void checkHosts(List<Host> hosts) {
    Map<InetAddress, Host> hostsByAddress = new HashMap<>();
    for (Host host : hosts) {
      Host previous = hostsByAddress.put(host.address(), host);
      if (previous != null) {
        throw new IllegalArgumentException(
            "hosts %s and %s have the same IP address"
                .formatted(previous.getName(), host.getName()));
      }
      checkReachable(hosts.getFirst().address(), host.address());
    }
  }

  /** Checks that a socket that is bound to one address can send to the other. */
  public static void checkReachable(InetAddress first, InetAddress second) {
    if (first.isLoopbackAddress() != second.isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "hosts %s and %s cannot reach each other, because one has a loopback address"
              .formatted(first, second));
    }
    if (first.getAddress().length != second.getAddress().length) {
      throw new IllegalArgumentException(
          "hosts %s and %s cannot reach each other, because one has IPv4 and the other IPv6"
              .formatted(first, second));
    }
  }

  /** Checks that addresses are unique, and that no single failure costs a group its majority. */
  public static void checkPlacement(ClusterConfig config) {
    Map<InetSocketAddress, NodeConfig> nodesByAddress = new HashMap<>();
    boolean isSingleMachine = config.isSingleMachine();
    for (NodeConfig node : config.getNodes()) {
      NodeConfig previous = nodesByAddress.put(node.address(), node);
      if (previous != null) {
        throw new IllegalArgumentException(
            previous.name() + " and " + node.name() + " have the same address");
      }
      if (!isSingleMachine) {
        checkSeparation(config, node);
      }
    }
  }

  private static void checkSeparation(ClusterConfig config, NodeConfig node) {
    InetAddress host = node.address().getAddress();
    for (NodeId peerId : NodeId.getGroup(node.id().role()).subList(0, node.id().replicaIndex())) {
      NodeConfig peer = config.getNode(node.partition(), peerId);
      InetAddress peerHost = peer.address().getAddress();
      if (config.replacement().domains().canFailTogether(host, peerHost)) {
        String location =
            host.equals(peerHost)
                ? "on the same host"
                : "both in domain " + config.replacement().domains().findDomain(host);
        throw new IllegalArgumentException(
            "%s and %s are %s, whose failure would leave their group without a majority"
                .formatted(peer.name(), node.name(), location));
      }
    }
  }
}
