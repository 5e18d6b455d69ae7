package dev.orderpipe.simulator;

import static dev.orderpipe.simulatedio.SimulatedDisk.DEFAULT_CAPACITY_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.node.NodeSettings;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.simulatedio.KnownIssue;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class FullDiskTest {
  private final Simulation simulation = new Simulation(1);

  /** The load includes cancels, which a low disk alone does not stop. */
  @Test
  @KnownIssue(
      cause = "only two audit records can free the log, and this one has room for 64 writes",
      failure = "decisions with full disks")
  void cancelsAreDecidedWithTwoFullDisksInAGroup() throws IOException {
    assertDecidesWithTwoFullDisks(
        ClusterSpec.createDefault().withTinySettings(simulation.createRandom()), Role.SEQUENCER);
  }

  /** With a write per request, the two spare segments would last for about 10 s. */
  @Test
  void spareSegmentsOfTwoFullSequencersLastForOverAMinute() throws IOException {
    SimulatedCluster cluster = startWithTwoFullDisks(ClusterSpec.createDefault(), Role.SEQUENCER);
    simulation.runFor(Duration.ofMinutes(1));
    long decidedCount = cluster.getLoad().getDecidedCount();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(cluster.getLoad().getDecidedCount()).isGreaterThan(decidedCount);
  }

  @ParameterizedTest
  @EnumSource(names = {"ORDER", "RISK", "REPLY"})
  void cancelsAreDecidedWithTwoFullDisksInAStage(Role role) throws IOException {
    assertDecidesWithTwoFullDisks(ClusterSpec.createDefault(), role);
  }

  @Test
  void cancelsAreDecidedWithTwoFullOrderDisksAndFullBuffers() throws IOException {
    assertDecidesWithTwoFullDisks(createSpecWithSmallBuffers(), Role.ORDER);
  }

  @Test
  void cancelsAreDecidedWithTwoFullReplyDisksAndFullBuffers() throws IOException {
    assertDecidesWithTwoFullDisks(createSpecWithSmallBuffers(), Role.REPLY);
  }

  @Test
  void cancelsAreDecidedWithTwoFullRiskDisksAndFullBuffers() throws IOException {
    assertDecidesWithTwoFullDisks(createSpecWithSmallBuffers(), Role.RISK);
  }

  @ParameterizedTest
  @CsvSource({"ORDER, index", "REPLY, decisions"})
  void stageWithFullDisksUsesAllItsBuffersAndContinuesWhenSpaceReturns(Role role, String store)
      throws IOException {
    SimulatedCluster cluster = startWithTwoFullDisks(createSpecWithSmallBuffers(), role);
    List<SimulatedNode> group = cluster.getGroup(0, role);
    group.forEach(node -> node.getDataDisk().setUnwritableFiles("reserve"::equals));
    simulation.runFor(Duration.ofSeconds(3));
    long decidedCount = cluster.getLoad().getDecidedCount();

    group.forEach(node -> node.getDataDisk().setCapacityBytes(DEFAULT_CAPACITY_BYTES));
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(cluster.getLoad().getDecidedCount()).isGreaterThan(decidedCount);
    for (SimulatedNode node : group.subList(0, 2)) {
      assertThat(node.getProcess().getMetrics().getValues())
          .containsEntry("replica_discards_disk_failure_total", 0L)
          .hasEntrySatisfying(
              store + "_write_stalls_total", count -> assertThat(count).isPositive());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"ORDER", "REPLY"})
  void filesFromTheReserveSurviveARestartOnceACheckpointListsThem(Role role) throws IOException {
    SimulatedCluster cluster = startWithTwoFullDisks(createSpecWithSmallBuffers(), role);
    List<SimulatedNode> group = cluster.getGroup(0, role);
    simulation.runFor(Duration.ofSeconds(3));
    group.forEach(node -> node.getDataDisk().setCapacityBytes(DEFAULT_CAPACITY_BYTES));
    simulation.runFor(Duration.ofSeconds(4));

    group.forEach(SimulatedNode::crash);
    group.forEach(SimulatedNode::startIfDown);
    new ProgressChecker(cluster).awaitFullMembership();

    for (SimulatedNode node : group) {
      assertThat(node.getProcess().getMetrics().getValues())
          .containsEntry("replica_snapshot_fetched_bytes_total", 0L)
          .hasEntrySatisfying("replica_checkpoint_outdated", count -> assertThat(count).isZero());
    }
  }

  /** The log keeps its default size, so that only the stages' buffers fill. */
  private static ClusterSpec createSpecWithSmallBuffers() {
    ClusterSpec spec = ClusterSpec.createDefault();
    NodeSettings defaults = spec.settingsByPartition().getFirst();
    StorageSettings storage =
        new StorageSettings(
            /* runBits= */ 6, /* decisionPageBits= */ 6, /* indexMemoryCapBytes= */ 1 << 30);
    return new ClusterSpec(
        spec.config(),
        List.of(
            new NodeSettings(
                defaults.log(),
                defaults.sequencer(),
                defaults.replica(),
                storage,
                defaults.profile())));
  }

  private SimulatedCluster startWithTwoFullDisks(ClusterSpec spec, Role role) throws IOException {
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulation,
            spec,
            GatewaySettings.DEFAULT,
            Scenario.drawLoadPlan(simulation.createRandom(), /* rate= */ 2000));
    ProgressChecker progress = new ProgressChecker(cluster);
    progress.awaitLoadStart();
    progress.awaitFullMembership();
    cluster.getGroup(0, role).stream()
        .limit(2)
        .forEach(node -> node.getDataDisk().setCapacityBytes(0));

    return cluster;
  }

  private void assertDecidesWithTwoFullDisks(ClusterSpec spec, Role role) throws IOException {
    SimulatedCluster cluster = startWithTwoFullDisks(spec, role);
    simulation.runFor(Duration.ofSeconds(15));
    long decidedCount = cluster.getLoad().getDecidedCount();
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(cluster.getLoad().getDecidedCount())
        .as("decisions with full disks")
        .isGreaterThan(decidedCount);
  }
}
