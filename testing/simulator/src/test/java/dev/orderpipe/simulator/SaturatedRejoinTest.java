package dev.orderpipe.simulator;

import static dev.orderpipe.simulator.SingleFaultScenario.listEjectedNodes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SaturatedRejoinTest {
  private static final int TIMEOUT_SECONDS = 15;

  private static long ejectingCostNs;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster;
  private final List<SimulatedNode> machine;

  SaturatedRejoinTest() throws IOException {
    cluster =
        new SimulatedCluster(
            simulation,
            ClusterSpec.createDefault(1, 3),
            GatewaySettings.DEFAULT,
            Scenario.drawLoadPlan(simulation.createRandom(), 5000));
    ProgressChecker progress = new ProgressChecker(cluster);
    progress.awaitLoadStart();
    progress.awaitFullMembership();
    NodeId leader = cluster.findLeader(0).orElseThrow().getConfig().id();
    machine = cluster.getMachine(leader.getPeer(0).replicaIndex());
  }

  /** Uses its own cluster, because an ejection for lag postpones later readmissions. */
  @BeforeAll
  static void measureEjectingCost() throws IOException {
    ejectingCostNs = new SaturatedRejoinTest().increaseCostUntilEjection();
  }

  /** A cost per datagram that ejects a member exceeds every cost that the machine sustains. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejoinEndsAtAPermanentCostThatEjectsAMember(boolean erasesDisks) {
    machine.forEach(SimulatedNode::losePower);
    if (erasesDisks) {
      machine.forEach(node -> node.getDataDisk().erase());
    }
    simulation.runFor(Duration.ofSeconds(4));

    assertThat(restartMachine(ejectingCostNs)).isEmpty();
    assertThat(cluster.getLoad().getRefusedCount()).isZero();
  }

  /** A cold JVM is that much slower, and its backlog grows until its code is compiled. */
  @ParameterizedTest
  @ValueSource(ints = {2, 8})
  void saturatedMachineRejoinsOnceItSustainsTheLoad(int saturatedSeconds) {
    long endNs = simulation.getNowNs() + TimeUnit.SECONDS.toNanos(1 + saturatedSeconds);
    cluster.getHost(machine.getFirst()).getCore().setSlowdown(/* factor= */ 10, endNs);
    cluster.getProber().getDelayChecker().setLimit(Duration.ofMillis(10));

    assertThat(restartMachine(40_000)).isEmpty();
    assertThat(cluster.getLoad().getRefusedCount()).isZero();
  }

  /** At 60 us per datagram, the machine is ejected for lag even without a restart. */
  @Test
  void machineThatBarelySustainsTheLoadRejoinsAndStays() {
    assertThat(restartMachine(50_000)).isEmpty();

    for (int i = 0; i < 5; i++) {
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(listEjectedNodes(cluster)).isEmpty();
    }
  }

  @Test
  void saturatedMachineCannotStayAMemberEither() {
    cluster.getHost(machine.getFirst()).getCore().setDatagramCostNs(400_000);

    simulation.runFor(Duration.ofSeconds(3));

    assertThat(listEjectedNodes(cluster)).hasSameSizeAs(machine);
  }

  /** Returns the cost per datagram at which the first node of the machine is ejected. */
  private long increaseCostUntilEjection() {
    for (long costNs = 50_000; ; costNs += 10_000) {
      cluster.getHost(machine.getFirst()).getCore().setDatagramCostNs(costNs);
      if (waitForEjectionCount(count -> count > 0, /* timeoutSeconds= */ 3)) {
        return costNs;
      }
    }
  }

  private boolean waitForEjectionCount(IntPredicate condition, int timeoutSeconds) {
    long deadlineNs = simulation.getNowNs() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
    while (!condition.test(listEjectedNodes(cluster).size())) {
      if (simulation.getNowNs() >= deadlineNs) {
        return false;
      }
      simulation.runFor(Duration.ofMillis(100));
    }
    return true;
  }

  /** Returns the nodes that are not readmitted within the timeout. */
  private List<NodeId> restartMachine(long datagramCostNs) {
    machine.forEach(SimulatedNode::crash);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(listEjectedNodes(cluster)).hasSameSizeAs(machine);

    cluster.getHost(machine.getFirst()).getCore().setDatagramCostNs(datagramCostNs);
    machine.forEach(SimulatedNode::startIfDown);
    waitForEjectionCount(count -> count == 0, TIMEOUT_SECONDS);
    return List.copyOf(listEjectedNodes(cluster));
  }
}
