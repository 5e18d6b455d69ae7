package dev.orderpipe.simulator;

import static dev.orderpipe.simulator.SingleFaultScenario.EJECTION_LIMIT;
import static dev.orderpipe.simulator.SingleFaultScenario.listEjectedNodes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import dev.orderpipe.simulator.cluster.SimulatedReplaceCommand;
import dev.orderpipe.simulator.cluster.SimulatedSubscriber;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Constructs the cases of failed seeds, because any change of timing alters a seed's history. */
class RegressionScenarioTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster;
  private final ProgressChecker progress;

  RegressionScenarioTest() throws IOException {
    cluster =
        new SimulatedCluster(
            simulation,
            ClusterSpec.createDefault().withSpares(2, Duration.ofHours(1)),
            GatewaySettings.DEFAULT,
            Scenario.drawLoadPlan(simulation.createRandom(), /* rate= */ 1000));
    progress = new ProgressChecker(cluster);
    progress.awaitLoadStart();
    progress.awaitFullMembership();
  }

  /** Seed 93. With slow disks, requests are queued whenever the policies run. */
  @Test
  void leaderStampsNothingAfterAPolicyHasGivenUpTheView() {
    Duration latency = Duration.ofMillis(20);
    cluster
        .getGroup(0, Role.SEQUENCER)
        .forEach(member -> member.getDataDisk().setLatency(latency, latency));

    moveSlot(cluster.findLeader(0).orElseThrow(), /* spareIndex= */ 0);

    progress.finishRun();
  }

  /** Seeds 594 and 1778. */
  @Test
  void slotReturnsToAMachineWhoseEarlierInstanceHangs() {
    SimulatedNode first = moveSlot(cluster.getGroup(0, Role.RISK).getFirst(), /* spareIndex= */ 0);
    first.getProcess().pause();

    SimulatedNode last = moveSlot(moveSlot(first, /* spareIndex= */ 1), /* spareIndex= */ 0);

    assertThat(last.getConfig().address()).isEqualTo(first.getConfig().address());
  }

  /** Found by simulator seed 5144. */
  @Test
  void idleClusterReadmitsAReplicaWhoseLossHasEnded() {
    int leaderReplicaIndex = cluster.findLeader(0).orElseThrow().getConfig().id().replicaIndex();
    SimulatedNode replica = cluster.getGroup(0, Role.RISK).get(leaderReplicaIndex);
    progress.finishRun();
    cluster.getProber().getProcess().pause();
    simulation.getNetwork().setInboundLoss(replica.getName(), 0.1);
    progress.awaitCondition("an ejection", () -> !listEjectedNodes(cluster).isEmpty(), TIMEOUT);
    simulation.runFor(EJECTION_LIMIT);

    simulation.getNetwork().heal();

    progress.awaitCondition(
        "a readmission", () -> listEjectedNodes(cluster).isEmpty(), Duration.ofSeconds(30));
  }

  /** Seed 1257. The first checkpoint fails on two replicas, and so must be superseded. */
  @Test
  void changesOfLeaderDoNotRestartTheCheckpointTimers() {
    List<SimulatedNode> replicas = cluster.getGroup(0, Role.RISK).subList(0, 2);
    Metrics metrics = replicas.getFirst().getProcess().getMetrics();
    replicas.forEach(node -> node.getDataDisk().setUnwritableFiles(_ -> true));
    changeLeaderEveryFourSeconds(/* changeCount= */ 3);
    assertThat(metrics.register("replica_failed_checkpoints_total").get()).isOne();

    replicas.forEach(node -> node.getDataDisk().setUnwritableFiles(_ -> false));
    changeLeaderEveryFourSeconds(/* changeCount= */ 3);

    assertThat(metrics.register("replica_checkpoints_total").get()).isPositive();
  }

  /** Found by simulator seed 720,198. */
  @Test
  void subscriberKeepsItsIdWhileItsPollsFail() {
    cluster.getGroup(0, Role.SEQUENCER).forEach(SimulatedNode::crash);
    SimulatedSubscriber subscriber = SimulatedSubscriber.startSubscribers(cluster).getFirst();

    simulation.runFor(Duration.ofSeconds(1));

    assertThat(subscriber.hasReadWholeLog()).isFalse();
    assertThat(subscriber.getReaderCount()).isOne();
  }

  private void changeLeaderEveryFourSeconds(int changeCount) {
    for (int count = 0; count < changeCount; count++) {
      SimulatedNode leader = cluster.findLeader(0).orElseThrow();
      leader.getProcess().pause();
      simulation.runFor(Duration.ofMillis(400));
      leader.getProcess().resume();
      simulation.runFor(Duration.ofMillis(3600));
    }
  }

  /** Returns the new instance, once it is active. */
  private SimulatedNode moveSlot(SimulatedNode node, int spareIndex) {
    var command = SimulatedReplaceCommand.start(cluster, node, cluster.getSpares().get(spareIndex));
    progress.awaitCondition(
        node + " is replaced",
        () -> command.client().isFinished() && !getInstance(node).equals(node),
        TIMEOUT);
    progress.awaitFullMembership();
    return getInstance(node);
  }

  private SimulatedNode getInstance(SimulatedNode node) {
    return cluster.getGroup(node).get(node.getConfig().id().replicaIndex());
  }
}
