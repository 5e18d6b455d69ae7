package dev.orderpipe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A repair mechanism can hide a defect from every checker of answers. So each must stay unused
 * unless its own fault was injected. See journal/planted-bugs.md.
 */
class UnexpectedRepairTest {
  private static final int REQUESTS_PER_SECOND = 2000;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void intactDisksHaveNoCorruptSnapshot(long seed) throws IOException {
    Simulation simulation = new Simulation(seed);
    SimulatedCluster cluster =
        startCluster(
            simulation, ClusterSpec.createDefault().withTinySettings(simulation.createRandom()));

    for (SimulatedNode replica : cluster.getGroup(0, Role.RISK)) {
      simulation.runFor(Duration.ofSeconds(1));
      replica.crash();
      replica.startIfDown();
      simulation.runFor(Duration.ofMillis(500));
      assertThat(getCount(cluster, "replica_failed_checkpoints_total"))
          .as("failed writes")
          .isZero();
      assertThat(getCount(cluster, "replica_corrupt_snapshots_total")).as("failed loads").isZero();
      new ProgressChecker(cluster).awaitFullMembership();
    }

    assertThat(getCount(cluster, "replica_checkpoints_total")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void replicasContradictNoHandover(long seed) throws IOException {
    Map<String, Long> counts = new SeedRun(seed).execute(new LossyHandoverScenario());

    assertThat(counts.getOrDefault("log_contradicted_views_total", 0L)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void deferredCopiesReplaceACrashedSourceWithoutRetransmission(long seed) throws IOException {
    Simulation simulation = new Simulation(seed);
    RandomGenerator random = simulation.createRandom();
    SimulatedCluster cluster = startCluster(simulation, ClusterSpec.createDefault());
    simulation.runFor(SingleFaultScenario.WARM_UP);
    long retransmissionCount = getCount(cluster, "link_retransmitted_batches_total");
    long decidedCount = cluster.getLoad().getDecidedCount();

    Role stage = random.nextBoolean() ? Role.ORDER : Role.RISK;
    Draws.drawElement(random, cluster.getGroup(0, stage)).crash();
    simulation.runFor(Duration.ofMillis(200));

    assertThat(cluster.getLoad().getDecidedCount()).isGreaterThan(decidedCount + 100);
    assertThat(getCount(cluster, "link_retransmitted_batches_total"))
        .isEqualTo(retransmissionCount);
  }

  private static SimulatedCluster startCluster(Simulation simulation, ClusterSpec spec)
      throws IOException {
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulation,
            spec,
            GatewaySettings.DEFAULT,
            Scenario.drawLoadPlan(simulation.createRandom(), REQUESTS_PER_SECOND));
    ProgressChecker progress = new ProgressChecker(cluster);
    progress.awaitLoadStart();
    progress.awaitFullMembership();
    return cluster;
  }

  private static long getCount(SimulatedCluster cluster, String counterName) {
    return cluster.getCounts().getTotals().get(counterName);
  }
}
