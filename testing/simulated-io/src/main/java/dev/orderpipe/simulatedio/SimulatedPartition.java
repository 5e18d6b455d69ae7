package dev.orderpipe.simulatedio;

import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.protocol.transport.TransportSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.SplittableRandom;

/** Opens the transports of one partition's nodes and clients on a simulated network. */
public final class SimulatedPartition {
  private static final Key DEFAULT_KEY = Key.generate(new SplittableRandom(1));
  private static final int FIRST_PORT = 9000;

  /** Has the datagram size of IPv4 with an MTU of 1,500 bytes. */
  public static final SimulatedPartition ETHERNET_DATAGRAMS =
      new SimulatedPartition(1472, /* hostCount= */ 1, DEFAULT_KEY);

  /** Like {@link #ETHERNET_DATAGRAMS}, with the nodes of each slot on their own machine. */
  public static final SimulatedPartition THREE_MACHINES =
      new SimulatedPartition(1472, NodeId.GROUP_SIZE, DEFAULT_KEY);

  public static final SimulatedPartition SMALLEST_DATAGRAMS =
      new SimulatedPartition(Limits.MIN_DATAGRAM_BYTES, /* hostCount= */ 1, DEFAULT_KEY);

  private final TransportSettings settings;
  private final Key nodeKey;
  private final int hostCount;

  private SimulatedPartition(int datagramBytes, int hostCount, Key nodeKey) {
    this.hostCount = hostCount;
    this.nodeKey = nodeKey;
    List<InetSocketAddress> addresses =
        NodeId.ALL.stream()
            .map(
                node ->
                    new InetSocketAddress(
                        InetAddress.ofLiteral("127.0.0." + (1 + node.replicaIndex() % hostCount)),
                        FIRST_PORT + node.index()))
            .toList();
    settings =
        new TransportSettings(/* clusterId= */ 1, /* partition= */ 0, addresses, datagramBytes);
  }

  public SimulatedPartition withNodeKey(Key key) {
    return new SimulatedPartition(settings.datagramBytes(), hostCount, key);
  }

  /** Creates a process that is named after {@code node}. */
  public SimulatedEndpoint createNode(Simulation simulation, NodeId node) {
    SimulatedProcess process = simulation.createProcess(node.toString());
    return new SimulatedEndpoint(process, openNodeTransport(process, node));
  }

  /** Creates a process with the name {@code client-PRINCIPAL}. */
  public SimulatedEndpoint createClient(Simulation simulation, int principal) {
    SimulatedProcess process = simulation.createProcess("client-" + principal);
    return new SimulatedEndpoint(
        process, openClientTransport(process, principal, createAddress(0)));
  }

  public Transport openNodeTransport(Environment environment, NodeId node) {
    DatagramSocket socket = openSocket(environment, settings.nodeAddresses().get(node.index()));
    return Transport.forNode(environment, socket, settings, node, nodeKey);
  }

  public Transport openClientTransport(
      Environment environment, int principal, InetSocketAddress address) {
    DatagramSocket socket = openSocket(environment, address);
    return Transport.forClient(
        environment, socket, settings, principal, nodeKey.deriveClientKey(principal));
  }

  private static DatagramSocket openSocket(Environment environment, InetSocketAddress address) {
    try {
      return environment.getNetwork().openDatagramSocket(address);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static InetSocketAddress createAddress(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }
}
