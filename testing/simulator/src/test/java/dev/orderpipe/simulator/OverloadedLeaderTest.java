package dev.orderpipe.simulator;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OverloadedLeaderTest {
  private static final Duration DELAY = Duration.ofMillis(40);

  /** Without the gateways' reports, the first successor would keep its view for a minute. */
  @Test
  void everySlowLeaderHandsOverWhileGatewaysRefuseRequests() throws IOException {
    Simulation simulation = new Simulation(1);
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulation,
            ClusterSpec.createForSmallMachines(/* gatewayCount= */ 3),
            GatewaySettings.DEFAULT.withQueueCapacity(2),
            Scenario.drawLoadPlan(simulation.createRandom(), /* rate= */ 1000));
    ProgressChecker progress = new ProgressChecker(cluster);
    progress.awaitLoadStart();
    progress.awaitFullMembership();

    for (int round = 0; round < 5; round++) {
      SimulatedNode leader = cluster.findLeader(0).orElseThrow();
      simulation.getNetwork().heal();
      simulation.getNetwork().setOutboundDelay(leader.getName(), DELAY, DELAY);

      progress.awaitCondition(
          leader + " hands over in round " + round,
          () -> cluster.findLeader(0).filter(node -> !node.equals(leader)).isPresent(),
          Duration.ofSeconds(4));
    }
  }
}
