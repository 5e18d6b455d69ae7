package dev.orderpipe.node.fuzz;

import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.node.Node;
import dev.orderpipe.node.NodeDisks;
import dev.orderpipe.node.NodeHooks;
import dev.orderpipe.node.NodeIdentity;
import dev.orderpipe.node.NodeSettings;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.PartitionConfig;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;

/** Twelve nodes on a simulated network. An exception in any of them ends {@link #runFor}. */
final class FuzzedCluster {
  static final long CLUSTER_ID = 1;
  private static final int BASE_PORT = 9000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess clientProcess = simulation.createProcess("client");
  private final Key nodeKey = Key.generate(simulation.createRandom());
  private final ClusterConfig config;
  private int socketCount = NodeId.COUNT;

  FuzzedCluster() throws IOException {
    PartitionConfig partition =
        new PartitionConfig(NodeId.ALL.stream().map(FuzzedCluster::getAddress).toList());
    config = ClusterConfig.createDefault(CLUSTER_ID, 10, 2, List.of(partition));
    NodeSettings defaults = NodeSettings.createDefault(config, 0);
    NodeSettings settings =
        new NodeSettings(
            defaults.log(),
            defaults.sequencer(),
            defaults.replica(),
            new StorageSettings(4, 4, 0),
            defaults.profile());
    for (NodeId id : NodeId.ALL) {
      startNode(new NodeConfig(id.toString(), 0, id, getAddress(id)), settings);
    }
  }

  static InetSocketAddress getAddress(NodeId node) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), BASE_PORT + node.index());
  }

  DatagramSocket openSocket() throws IOException {
    InetSocketAddress address =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), BASE_PORT + socketCount++);
    return clientProcess.getNetwork().openDatagramSocket(address);
  }

  Transport openTransport(int principal) throws IOException {
    return Transport.forClient(
        clientProcess,
        openSocket(),
        config.getTransportSettings(0),
        principal,
        deriveClientKey(principal));
  }

  Key deriveClientKey(int principal) {
    return nodeKey.deriveClientKey(principal);
  }

  void runFor(Duration duration) {
    simulation.runFor(duration);
  }

  private void startNode(NodeConfig node, NodeSettings settings) throws IOException {
    NodeDisks disks = new NodeDisks(simulation.createDisk(), simulation.createDisk());
    disks.format(node.id().role());
    SimulatedProcess process = simulation.createProcess(node.name());
    NodeIdentity identity = new NodeIdentity(config, node, nodeKey, /* pid= */ 1);
    process.start(Node.open(identity, settings, process, disks, NodeHooks.NONE));
  }
}
