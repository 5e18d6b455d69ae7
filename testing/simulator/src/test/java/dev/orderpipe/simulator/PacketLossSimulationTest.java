package dev.orderpipe.simulator;

import static dev.orderpipe.simulator.SingleFaultScenario.EJECTION_LIMIT;
import static dev.orderpipe.simulator.SingleFaultScenario.LOSS_PROBABILITY;
import static dev.orderpipe.simulator.SingleFaultScenario.listEjectedNodes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Packet loss on more than one machine. */
class PacketLossSimulationTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster;
  private final ProgressChecker progress;

  PacketLossSimulationTest() throws IOException {
    cluster =
        new SingleFaultScenario(SingleFaultScenario.Kind.PACKET_LOSS).createCluster(simulation);
    progress = new ProgressChecker(cluster);
    progress.awaitLoadStart();
    progress.awaitFullMembership();
  }

  @Test
  void lossyLeaderThatCannotBeEjectedPassesTheViewToTheCleanMember() {
    NodeId leader = getLeader();
    NodeId ejected = leader.getPeer(0);
    NodeId clean = leader.getPeer(1);
    startOutboundLoss(ejected.slot());
    progress.awaitCondition(
        ejected + " is ejected", () -> listEjectedNodes(cluster).contains(ejected), EJECTION_LIMIT);

    startOutboundLoss(leader.slot());
    progress.awaitCondition(clean + " leads", () -> isLeader(clean), EJECTION_LIMIT);

    assertThat(simulation.runUntil(() -> !isLeader(clean), Duration.ofMillis(1500))).isFalse();
    assertThat(listEjectedNodes(cluster)).contains(ejected).doesNotContain(leader, clean);
  }

  /** Affects the links from the machine of {@code slot} to the other two machines. */
  private void startOutboundLoss(int slot) {
    for (SimulatedNode sender : cluster.getMachine(slot)) {
      for (SimulatedNode receiver : cluster.getNodes()) {
        if (receiver.getConfig().id().slot() != slot) {
          simulation
              .getNetwork()
              .setLinkLoss(sender.getName(), receiver.getName(), LOSS_PROBABILITY);
        }
      }
    }
  }

  private NodeId getLeader() {
    return cluster.findLeader(0).orElseThrow().getConfig().id();
  }

  private boolean isLeader(NodeId node) {
    return cluster.findLeader(0).isPresent() && getLeader().equals(node);
  }
}
