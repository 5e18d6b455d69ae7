package dev.orderpipe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.slot.ReplaceResult;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedHost;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import dev.orderpipe.simulator.cluster.SimulatedReplaceCommand;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Moves of slots beside full disks, changes of leader and failing replacements. */
class SlotMoveTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration NO_REPLACEMENT = Duration.ofHours(1);

  private final Simulation simulation = new Simulation(1);
  private SimulatedCluster cluster;
  private ProgressChecker progress;

  @Test
  void leaderWithAFullDiskMovesSeveralSlots() throws IOException {
    startCluster(NO_REPLACEMENT);
    getLeader().getDataDisk().setCapacityBytes(0);

    assertSlotMoves(cluster.getGroup(0, Role.RISK).getFirst());
    assertSlotMoves(cluster.getGroup(0, Role.REPLY).getFirst());
  }

  @Test
  void allNodesOfADeadMachineAreReplacedAlthoughTheLeadersDiskIsFull() throws IOException {
    startCluster(Duration.ofSeconds(1));
    getLeader().getDataDisk().setCapacityBytes(0);
    int replicaIndex = getLeader().getConfig().id().getPeer(0).replicaIndex();
    cluster.getMachine(replicaIndex).forEach(node -> node.getProcess().pause());

    simulation.runFor(Duration.ofSeconds(15));

    assertThat(cluster.getMachine(replicaIndex))
        .allMatch(node -> node.getConfig().generation() > 0);
  }

  @Test
  void movedSequencerVotesBesideAPeerWithAFullDisk() throws IOException {
    startCluster(Duration.ofSeconds(1));
    NodeId leader = getLeader().getConfig().id();
    List<SimulatedNode> sequencers = cluster.getGroup(0, Role.SEQUENCER);
    sequencers.get(leader.getPeer(0).replicaIndex()).getDataDisk().setCapacityBytes(0);
    sequencers.get(leader.getPeer(1).replicaIndex()).getProcess().pause();
    simulation.runFor(TIMEOUT);

    sequencers.get(leader.replicaIndex()).getProcess().pause();
    simulation.runFor(Duration.ofSeconds(2));
    long decidedCount = cluster.getLoad().getDecidedCount();
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(cluster.getLoad().getDecidedCount()).isGreaterThan(decidedCount);
  }

  @Test
  void waitingCommandDoesNotStarveAnother() throws IOException {
    startCluster(NO_REPLACEMENT);
    List<SimulatedNode> stage = cluster.getGroup(0, Role.RISK);
    stage.getLast().getProcess().pause();
    simulation.runFor(Duration.ofSeconds(2));
    SimulatedReplaceCommand.start(cluster, stage.getFirst(), cluster.getSpares().getFirst());
    simulation.runFor(Duration.ofMillis(1050));

    assertSlotMoves(cluster.getGroup(0, Role.REPLY).getFirst());
  }

  @Test
  void changesOfLeaderDoNotRestartTheReplacementDelay() throws IOException {
    startCluster(Duration.ofSeconds(10));
    cluster.getGroup(0, Role.RISK).getFirst().getProcess().pause();

    for (int round = 0; round < 4; round++) {
      SimulatedNode leader = getLeader();
      leader.getProcess().pause();
      simulation.runFor(Duration.ofSeconds(1));
      leader.getProcess().resume();
      simulation.runFor(Duration.ofSeconds(3));
    }

    assertThat(cluster.getGroup(0, Role.RISK).getFirst().getConfig().generation()).isEqualTo(1);
  }

  @Test
  void operatorMovesASlotWhileFourAutomaticReplacementsFail() throws IOException {
    startCluster(ClusterSpec.createDefault(1, NodeId.COUNT).withSpares(1, Duration.ofSeconds(1)));
    cluster.getSpares().getFirst().crashSupervisor();
    int replicaIndex = getLeader().getConfig().id().getPeer(0).replicaIndex();
    cluster.getMachine(replicaIndex).forEach(node -> node.getProcess().pause());
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(
            requestMove(
                cluster.getGroup(0, Role.RISK).get(replicaIndex), cluster.getHost(getLeader())))
        .isEqualTo(ReplaceResult.COMMITTED);
  }

  @Test
  void healthyReplicaStaysBesideAPeerWithAFullDisk() throws IOException {
    startCluster(NO_REPLACEMENT);
    List<SimulatedNode> stage = cluster.getGroup(0, Role.RISK);
    stage.getLast().getDataDisk().setCapacityBytes(0);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(requestMove(stage.getFirst(), cluster.getSpares().getFirst()))
        .isEqualTo(ReplaceResult.GROUP_NOT_READY);
    assertSlotMoves(stage.getLast());
  }

  private void startCluster(Duration replacementDelay) throws IOException {
    startCluster(ClusterSpec.createDefault().withSpares(1, replacementDelay));
  }

  private void startCluster(ClusterSpec spec) throws IOException {
    cluster =
        new SimulatedCluster(
            simulation,
            spec,
            GatewaySettings.DEFAULT,
            Scenario.drawLoadPlan(simulation.createRandom(), /* rate= */ 50));
    progress = new ProgressChecker(cluster);
    progress.awaitLoadStart();
    progress.awaitFullMembership();
  }

  private SimulatedNode getLeader() {
    return cluster.findLeader(0).orElseThrow();
  }

  private void assertSlotMoves(SimulatedNode node) {
    assertThat(requestMove(node, cluster.getSpares().getFirst()))
        .isEqualTo(ReplaceResult.COMMITTED);
  }

  /** Returns the command's last result. */
  private ReplaceResult requestMove(SimulatedNode node, SimulatedHost host) {
    var command = SimulatedReplaceCommand.start(cluster, node, host);
    simulation.runUntil(command.client()::isFinished, TIMEOUT);
    command.process().crash();
    return command.client().getResult().orElseThrow();
  }
}
