package dev.orderpipe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeReport;
import dev.orderpipe.node.status.NodeState;
import dev.orderpipe.node.status.ServiceState;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import dev.orderpipe.storage.FileHeader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StatusSimulationTest {
  private final Simulation simulation = new Simulation(1);
  private SimulatedCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    RandomGenerator random = simulation.createRandom();
    cluster =
        new SimulatedCluster(
            simulation,
            ClusterSpec.createDefault().withTinySettings(random),
            GatewaySettings.DEFAULT,
            Scenario.drawLoadPlan(random, 300));
    awaitState(ServiceState.ACCEPTING);
  }

  @Test
  void reportsThatNothingIsDecidedOnFullDisks() {
    List<SimulatedNode> sequencers = cluster.getGroup(0, Role.SEQUENCER);
    sequencers.forEach(SimulatedNode::beginDiskFault);
    sequencers.forEach(node -> node.getDataDisk().setCapacityBytes(0));
    awaitState(ServiceState.LOW_DISK);

    assertThat(getStatus().describeState()).contains("has the fullest disk, with 0 MiB free");
    assertThat(simulation.runUntil(() -> getStatus().isAvailable(), Duration.ofSeconds(2)))
        .isFalse();
  }

  @Test
  void refusesOrdersBeforeFileDescriptorsRunOut() {
    List<SimulatedNode> replicas = cluster.getGroup(0, Role.ORDER);
    replicas.forEach(node -> node.getDataDisk().setMaxOpenFiles(259));
    awaitState(ServiceState.LOW_DISK);

    assertThat(getStatus().describeState()).contains("snapshot files, above its limit of 1:");
  }

  @Test
  void reportsAStalledLogUntilItResumes() {
    List<SimulatedNode> sequencers = cluster.getGroup(0, Role.SEQUENCER);
    sequencers.forEach(node -> node.getDataDisk().setStalled(true));
    awaitState(ServiceState.STALLED);
    assertThat(getStatus().describeState()).contains("cannot write or commit the log");

    sequencers.forEach(node -> node.getDataDisk().setStalled(false));
    awaitState(ServiceState.ACCEPTING);
  }

  @Test
  void namesTheNodesOfALostMajority() {
    cluster.getGroup(0, Role.RISK).subList(0, 2).forEach(SimulatedNode::crash);
    awaitState(ServiceState.UNAVAILABLE);

    assertThat(getStatus().describeState()).contains("unresponsive: risk-1, risk-2");
    assertThat(getStatus().getWorstPartition().tradingDay()).isEqualTo(20300107);
  }

  /** Seed 314,726: only the restarted replica and one peer hold the stable checkpoint. */
  @Test
  void replicaWithCorruptFilesIsActiveOnlyOnceAnotherDiskMayBeErased() throws IOException {
    List<SimulatedNode> replicas = cluster.getGroup(0, Role.REPLY);
    SimulatedNode corrupted = replicas.get(0);
    SimulatedNode erased = replicas.get(1);
    SimulatedNode outdated = replicas.get(2);
    outdated.crash();
    simulation.runFor(Duration.ofSeconds(15));
    SimulatedDisk disk = corrupted.getDataDisk();
    List<String> oldFiles = new ArrayList<>(disk.listFiles());
    oldFiles.removeAll(outdated.getDataDisk().listFiles());
    simulation.runFor(Duration.ofSeconds(25));
    corrupted.crash();
    oldFiles.retainAll(disk.listFiles());
    corrupted.beginDiskFault();
    disk.flipBit(oldFiles.getFirst(), FileHeader.LENGTH);
    corrupted.endDiskFault();
    corrupted.startIfDown();
    assertThat(
            simulation.runUntil(
                () -> getStatus().getSummary(corrupted.getConfig()).getState() == NodeState.ACTIVE,
                Duration.ofSeconds(30)))
        .isTrue();

    erased.losePower();
    erased.getDataDisk().erase();
    replicas.forEach(SimulatedNode::startIfDown);

    new ProgressChecker(cluster).finishRun();
  }

  private void awaitState(ServiceState expected) {
    for (int step = 0; step < 100 && getStatus().getState() != expected; step++) {
      simulation.runFor(Duration.ofMillis(100));
    }
    assertThat(getStatus().getState()).isEqualTo(expected);
  }

  private ClusterStatus getStatus() {
    Map<NodeConfig, NodeReport> reports = new HashMap<>();
    for (SimulatedNode node : cluster.getNodes()) {
      node.getStatus()
          .ifPresent(
              status ->
                  reports.put(
                      node.getConfig(),
                      new NodeReport(1, status, node.getProcess().getMetrics().getValues())));
    }
    return ClusterStatus.combineReports(cluster.getConfig().getNodes(), reports);
  }
}
