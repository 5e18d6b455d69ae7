package dev.orderpipe.simulator.fault;

import dev.orderpipe.protocol.slot.SlotDatagram;
import dev.orderpipe.simulatedio.SimulatedNetwork;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedHost;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import dev.orderpipe.simulator.cluster.SimulatedReplaceCommand;
import java.util.List;
import java.util.random.RandomGenerator;

/** Replacements by command, machines that stay dead, and the return of replaced instances. */
record ReplacementFaults(SimulatedCluster cluster, TargetSelector targets, RandomGenerator random) {
  Fault requestReplacement() {
    return requestReplacement(targets.drawNode());
  }

  private Fault requestReplacement(SimulatedNode node) {
    SimulatedHost host = Draws.drawElement(random, cluster.getHosts());
    return new Fault(
        node + " to " + host, SimulatedReplaceCommand.start(cluster, node, host).process()::crash);
  }

  /**
   * If the node has a successor when the fault ends, it stays silent. A commit is not enough: until
   * the table is stored, a power loss leaves a sequencer group that needs the node.
   */
  Fault silenceNode() {
    SimulatedNode node = targets.drawNode();
    switch (random.nextInt(4)) {
      case 0 -> node.crash();
      case 1 -> node.losePower();
      case 2 -> node.getProcess().pause();
      default -> cluster.getSimulation().getNetwork().isolate(node.getName());
    }
    Runnable endCommand = random.nextBoolean() ? requestReplacement(node).repair() : () -> {};
    return new Fault(
        node,
        () -> {
          endCommand.run();
          if (!cluster.getOldInstances().contains(node)) {
            reconnectNode(node);
          }
        });
  }

  Fault cutHostPower() {
    SimulatedHost host = Draws.drawElement(random, cluster.getHosts());
    host.losePower();
    return new Fault(host, host::startIfDown);
  }

  /** Keeps one process from learning of replacements, except from the log. */
  Fault dropSlotDatagrams() {
    SimulatedNetwork network = cluster.getSimulation().getNetwork();
    String name = targets.drawProcess().getName();
    network.setFilter((_, target, data) -> data[0] != SlotDatagram.FORMAT || !target.equals(name));
    return new Fault(name, () -> network.setFilter((_, _, _) -> true));
  }

  Fault returnOldInstance() {
    List<SimulatedNode> nodes =
        cluster.getOldInstances().stream()
            .filter(node -> !node.isFenced() && random.nextBoolean())
            .toList();
    nodes.forEach(this::reconnectNode);
    return new Fault(nodes, () -> {});
  }

  void reconnectNode(SimulatedNode node) {
    SimulatedNetwork network = cluster.getSimulation().getNetwork();
    network.setInboundLoss(node.getName(), 0);
    network.setOutboundLoss(node.getName(), 0);
    node.getProcess().resume();
    node.startIfDown();
  }
}
