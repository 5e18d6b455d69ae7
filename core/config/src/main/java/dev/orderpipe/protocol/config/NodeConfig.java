package dev.orderpipe.protocol.config;

import dev.orderpipe.protocol.NodeId;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/**
 * One node of a cluster.
 *
 * @param name such as {@code risk-1}, or {@code p3-risk-1} if the cluster has several partitions
 * @param address the node's UDP and TCP address
 * @param generation identifies the slot's instance; 0 until the slot is replaced
 */
public record NodeConfig(
    String name, int partition, NodeId id, InetSocketAddress address, int generation) {
  /** Describes the first instance of a slot. */
  public NodeConfig(String name, int partition, NodeId id, InetSocketAddress address) {
    this(name, partition, id, address, 0);
  }

  /** Names this instance's files, which an earlier or later instance of the slot never uses. */
  public String getFileName() {
    return generation == 0 ? name : name + ".g" + generation;
  }

  public boolean isOn(InetAddress host) {
    return address.getAddress().equals(host);
  }

  /** Returns the host as {@code cluster.toml} spells it. */
  public String getHost() {
    return address.getHostString();
  }

  /** Returns {@code host:port}. */
  public String formatAddress() {
    return HostAndPort.format(address);
  }
}
