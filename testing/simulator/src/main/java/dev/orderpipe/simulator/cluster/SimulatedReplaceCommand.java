package dev.orderpipe.simulator.cluster;

import dev.orderpipe.node.slot.ReplaceClient;
import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.simulatedio.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A running {@code replace} command. Like every client it starts from the initial configuration.
 */
public record SimulatedReplaceCommand(SimulatedProcess process, ReplaceClient client) {
  public static SimulatedReplaceCommand start(
      SimulatedCluster cluster, SimulatedNode node, SimulatedHost host) {
    SimulatedProcess process = cluster.getSimulation().createProcess("replace");
    KeySource key = cluster.createAccess(Principals.OPERATOR).key();
    try {
      ReplaceClient client =
          new ReplaceClient(process, cluster.getConfig(), key, node.getConfig(), host.getAddress());
      process.start(client);
      return new SimulatedReplaceCommand(process, client);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
