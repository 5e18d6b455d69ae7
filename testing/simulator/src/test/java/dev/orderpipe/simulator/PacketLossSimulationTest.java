package dev.orderpipe.simulator;

import static dev.orderpipe.simulator.SingleFaultScenario.EJECTION_LIMIT;
import static dev.orderpipe.simulator.SingleFaultScenario.LOSS_PROBABILITY;
import static dev.orderpipe.simulator.SingleFaultScenario.listEjectedNodes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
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
  void lossyLeaderBesideAnEjectedMemberPassesTheViewToTheCleanMember() {
    NodeId leader = getLeader();
    NodeId ejected = leader.getPeer(0);
    NodeId clean = leader.getPeer(1);
    startOutboundLoss(ejected.replicaIndex());
    progress.awaitCondition(
        ejected + " is ejected", () -> listEjectedNodes(cluster).contains(ejected), EJECTION_LIMIT);

    startOutboundLoss(leader.replicaIndex());
    progress.awaitCondition(clean + " leads", () -> isLeader(clean), EJECTION_LIMIT);

    assertThat(simulation.runUntil(() -> !isLeader(clean), Duration.ofMillis(1500))).isFalse();
    assertThat(listEjectedNodes(cluster)).contains(ejected, leader).doesNotContain(clean);
  }

  @Test
  void leaderWithOutboundLossHandsOverBesideAMachineWithInboundLoss() {
    NodeId leader = getLeader();
    NodeId receiver = leader.getPeer(0);
    startLoss((_, receiverReplicaIndex) -> receiverReplicaIndex == receiver.replicaIndex());
    awaitEjection(receiver);
    simulation.runFor(Duration.ofSeconds(2));

    startOutboundLoss(leader.replicaIndex());

    progress.awaitCondition(
        "the clean member leads", () -> isLeader(leader.getPeer(1)), EJECTION_LIMIT);
  }

  @Test
  void ejectsALossyReplicaBesideAnEjectedPeer() {
    List<SimulatedNode> lossyNodes = cluster.getGroup(0, Role.RISK).subList(0, 2);
    for (SimulatedNode node : lossyNodes) {
      simulation.getNetwork().setInboundLoss(node.getName(), LOSS_PROBABILITY);
      awaitEjection(node.getConfig().id());
    }
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(listEjectedNodes(cluster)).hasSameSizeAs(lossyNodes);
    assertThat(cluster.getProber().isAvailable()).isTrue();
  }

  @Test
  void generalLossEjectsNobodyThroughTheRestartOfAMachine() {
    List<SimulatedNode> machine = cluster.getMachine(getLeader().replicaIndex());
    startLoss((_, _) -> true);
    assertNoEjectionForLoss(Duration.ofSeconds(3));
    machine.forEach(SimulatedNode::crash);
    assertNoEjectionForLoss(Duration.ofSeconds(2));
    machine.forEach(SimulatedNode::startIfDown);
    assertNoEjectionForLoss(Duration.ofSeconds(6));
  }

  @Test
  void idleClusterReadmitsAMachineWithinEightSeconds() {
    int replicaIndex = getLeader().getPeer(0).replicaIndex();
    startLoss((_, receiverReplicaIndex) -> receiverReplicaIndex == replicaIndex);
    cluster.getMachine(replicaIndex).forEach(node -> awaitEjection(node.getConfig().id()));
    cluster.getLoad().stop();
    cluster.getProber().stopQueries();
    simulation.runFor(Duration.ofSeconds(1));

    simulation.getNetwork().heal();

    progress.awaitCondition(
        "all are readmitted", () -> listEjectedNodes(cluster).isEmpty(), Duration.ofSeconds(8));
  }

  private void awaitEjection(NodeId node) {
    progress.awaitCondition(
        node + " is ejected", () -> listEjectedNodes(cluster).contains(node), EJECTION_LIMIT);
  }

  private void assertNoEjectionForLoss(Duration duration) {
    for (int elapsedMillis = 0; elapsedMillis < duration.toMillis(); elapsedMillis += 50) {
      simulation.runFor(Duration.ofMillis(50));
      cluster
          .findLeader(0)
          .flatMap(SimulatedNode::getStatus)
          .ifPresent(
              status ->
                  assertThat(status.ejections())
                      .noneMatch(ejection -> ejection.cause().endsWith("loss")));
    }
  }

  /** Affects the links from the machine of {@code replicaIndex} to the other two machines. */
  private void startOutboundLoss(int replicaIndex) {
    startLoss((senderReplicaIndex, _) -> senderReplicaIndex == replicaIndex);
  }

  /** {@code isLossy} takes the different slots of a link's sender and receiver. */
  private void startLoss(BiPredicate<Integer, Integer> isLossy) {
    for (SimulatedNode sender : cluster.getNodes()) {
      for (SimulatedNode receiver : cluster.getNodes()) {
        int senderReplicaIndex = sender.getConfig().id().replicaIndex();
        int receiverReplicaIndex = receiver.getConfig().id().replicaIndex();
        if (senderReplicaIndex != receiverReplicaIndex
            && isLossy.test(senderReplicaIndex, receiverReplicaIndex)) {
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
