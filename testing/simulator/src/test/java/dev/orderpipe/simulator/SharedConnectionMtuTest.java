package dev.orderpipe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewayConnection;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedConnectionMtuTest {
  private static final int GATEWAY_COUNT = 20;
  private static final int MTU_BYTES = 1252;

  @Test
  void everySessionOpensBehindASmallMtu() throws IOException {
    Simulation simulation = new Simulation(1);
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulation,
            ClusterSpec.createForSmallMachines(GATEWAY_COUNT),
            GatewaySettings.DEFAULT,
            Scenario.drawLoadPlan(simulation.createRandom(), /* rate= */ 1));
    ProgressChecker progress = new ProgressChecker(cluster);
    progress.awaitLoadStart();
    progress.awaitFullMembership();
    simulation
        .getNetwork()
        .setFilter(
            (source, target, data) ->
                data.length <= MTU_BYTES || !(source.equals("shared") || target.equals("shared")));

    List<ClusterAccess> accesses = new ArrayList<>();
    for (int id = 1; id <= GATEWAY_COUNT; id++) {
      accesses.add(cluster.createAccess(id));
    }
    SimulatedProcess process = simulation.createProcess("shared");
    GatewayConnection connection = new GatewayConnection(process, accesses);
    List<Gateway> gateways =
        accesses.stream()
            .map(
                access ->
                    connection.openGateway(
                        access.principal(), GatewaySettings.DEFAULT, (_, _) -> {}))
            .toList();
    process.start(connection);
    simulation.runFor(Duration.ofMillis(500));

    assertThat(gateways).allMatch(Gateway::isAvailable);
  }
}
