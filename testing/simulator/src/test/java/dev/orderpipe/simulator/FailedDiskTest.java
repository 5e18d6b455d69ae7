package dev.orderpipe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Disks that report free space, but fail every write. */
class FailedDiskTest {
  private static final Duration FOUR_CHECKPOINTS = Duration.ofSeconds(45);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster;
  private final List<SimulatedNode> replicas;

  FailedDiskTest() throws IOException {
    cluster =
        new SimulatedCluster(
            simulation,
            ClusterSpec.createDefault(),
            GatewaySettings.DEFAULT,
            Scenario.drawLoadPlan(simulation.createRandom(), /* rate= */ 10));
    new ProgressChecker(cluster).awaitFullMembership();
    replicas = cluster.getGroup(0, Role.RISK);
    replicas.forEach(SimulatedNode::beginDiskFault);
  }

  @Test
  void replicaWithAFailedDiskExits() {
    SimulatedProcess process = replicas.getFirst().getProcess();
    replicas.getFirst().getDataDisk().setUnwritableFiles(_ -> true);

    simulation.runFor(FOUR_CHECKPOINTS);

    assertThat(process.isAlive()).isFalse();
    replicas.getFirst().startIfDown();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(cluster.findLeader(0).orElseThrow().getStatus().orElseThrow().assessment().cause())
        .as("only a silent slot is refilled")
        .contains("unresponsive: risk-1");
  }

  @Test
  void replicaContinuesAfterItsFullDiskIsFreed() {
    SimulatedNode replica = replicas.getFirst();
    SimulatedProcess process = replica.getProcess();
    replica.getDataDisk().setCapacityBytes(0);
    simulation.runFor(FOUR_CHECKPOINTS);

    replica.getDataDisk().setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    // The peers then store the next checkpoint first.
    replica.getDataDisk().setLatency(Duration.ofMillis(300), Duration.ofMillis(300));
    simulation.runFor(Duration.ofSeconds(12));

    assertThat(process.isAlive()).isTrue();
  }

  @Test
  void replicaContinuesIfItsDiskIsFullOrItsStageNeedsIt() {
    SimulatedNode full = cluster.getGroup(0, Role.ORDER).getFirst();
    List<SimulatedProcess> processes = List.of(replicas.getFirst().getProcess(), full.getProcess());
    full.getDataDisk().setCapacityBytes(0);
    simulation.runFor(FOUR_CHECKPOINTS);
    replicas.getLast().getProcess().pause();
    replicas.getFirst().getDataDisk().setUnwritableFiles(_ -> true);

    simulation.runFor(FOUR_CHECKPOINTS);

    assertThat(processes).allMatch(SimulatedProcess::isAlive);
  }
}
