package dev.orderpipe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ResourceLimits;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CheckpointRetentionTest {
  private static final Duration THREE_CHECKPOINTS = Duration.ofSeconds(32);

  private final Simulation simulation = new Simulation(1);
  private SimulatedNode absentSequencer;
  private SimulatedNode replica;
  private List<String> announcedManifests;

  @BeforeEach
  void stopASequencerForThreeCheckpoints() throws IOException {
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulation,
            ClusterSpec.createDefault(),
            GatewaySettings.DEFAULT,
            Scenario.drawLoadPlan(simulation.createRandom(), /* rate= */ 10));
    simulation.runFor(Duration.ofSeconds(15));
    absentSequencer = cluster.getGroup(0, Role.SEQUENCER).getLast();
    replica = cluster.getGroup(0, Role.RISK).getFirst();
    announcedManifests = listManifests();
    assertThat(announcedManifests).isNotEmpty();
    absentSequencer.crash();
    simulation.runFor(THREE_CHECKPOINTS);
  }

  @Test
  void keepsTheCheckpointsOfASequencerAcrossARestartUntilItReturns() {
    replica.crash();
    replica.startIfDown();
    simulation.runFor(THREE_CHECKPOINTS);
    assertThat(listManifests()).containsAll(announcedManifests).hasSizeLessThanOrEqualTo(4);

    absentSequencer.startIfDown();
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(listManifests()).hasSize(2).doesNotContainAnyElementsOf(announcedManifests);
  }

  @Test
  void deletesThemBeforeTheDiskIsLow() {
    long minFreeBytes = ResourceLimits.DEFAULT.minFreeDiskMib() << 20;
    replica.getDataDisk().setCapacityBytes(minFreeBytes * 3 / 2);

    simulation.runFor(Duration.ofSeconds(11));

    assertThat(listManifests()).hasSize(2).doesNotContainAnyElementsOf(announcedManifests);
  }

  private List<String> listManifests() {
    return replica.getDataDisk().listFiles().stream()
        .filter(name -> name.endsWith(".manifest"))
        .toList();
  }
}
