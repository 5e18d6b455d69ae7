package dev.orderpipe.simulator.fault;

import dev.orderpipe.protocol.Role;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws targets. Most are in one group, since protocol bugs need faults that interact. */
final class TargetSelector {
  private static final double FOCUS_PROBABILITY = 0.8;
  private static final double LEADER_PROBABILITY = 0.4;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Role focus;

  TargetSelector(SimulatedCluster cluster, Role focus, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
    this.focus = focus;
  }

  SimulatedNode drawNode() {
    boolean focused = random.nextDouble() < FOCUS_PROBABILITY;
    SimulatedNode node =
        Draws.drawElement(random, focused ? cluster.getGroup(0, focus) : cluster.getNodes());
    return node.getRole() == Role.SEQUENCER && random.nextDouble() < LEADER_PROBABILITY
        ? cluster.findLeader(node.getConfig().partition()).orElse(node)
        : node;
  }

  SimulatedNode drawReplica() {
    return Stream.generate(this::drawNode)
        .filter(node -> node.getRole() != Role.SEQUENCER)
        .findFirst()
        .orElseThrow();
  }

  List<SimulatedNode> getPeers(SimulatedNode node) {
    return cluster.getGroup(node).stream().filter(member -> !member.equals(node)).toList();
  }

  /** Draws a node's process, or less often a client's. */
  SimulatedProcess drawProcess() {
    return switch (random.nextInt(12)) {
      case 0 -> cluster.getProber().getProcess();
      case 1, 2 -> cluster.getLoadProcess();
      default -> drawNode().getProcess();
    };
  }

  /** Draws one node, two or three of a group, a machine, or all nodes. */
  List<SimulatedNode> drawNodes() {
    SimulatedNode node = drawNode();
    return switch (random.nextInt(12)) {
      case 0 -> cluster.getNodes();
      case 1 -> cluster.getMachine(node.getConfig().id().replicaIndex());
      case 2 -> cluster.getGroup(node);
      case 3 -> getPeers(node);
      default -> List.of(node);
    };
  }
}
