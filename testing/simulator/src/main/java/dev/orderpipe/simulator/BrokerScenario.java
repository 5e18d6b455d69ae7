package dev.orderpipe.simulator;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.fault.FaultSchedules;
import dev.orderpipe.simulator.trading.BrokerClient;
import java.io.IOException;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * Every request type and control of a broker, under overlapping faults and changes of date. The
 * controls also hit the load, so only the checker of the log can decide its requests.
 */
final class BrokerScenario implements Scenario {
  @Override
  public SimulatedCluster createCluster(Simulation simulation) throws IOException {
    RandomGenerator random = simulation.createRandom();
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulation,
            ClusterSpec.drawTiny(random, random.nextBoolean() ? DateChangeScenario.SCHEDULE : null),
            GatewaySettings.DEFAULT.withRequestTimeout(
                Duration.ofMillis(Draws.drawLogUniform(random, 50, 10_000))),
            Scenario.drawLoadPlan(random, Draws.drawLogUniform(random, 20, 100)));
    cluster.getLoad().disableModel();
    return cluster;
  }

  @Override
  public void injectFaults(SimulatedCluster cluster) {
    Simulation simulation = cluster.getSimulation();
    RandomGenerator random = simulation.createRandom();
    SimulatedProcess process = simulation.createProcess("broker");
    BrokerClient client = new BrokerClient(process, cluster);
    process.start(client);
    simulation.runFor(Duration.ofSeconds(1));
    switch (random.nextInt(4)) {
      case 0 -> new DateChangeScenario().injectFaults(cluster);
      case 1 -> FaultSchedules.runFailovers(cluster);
      default -> FaultSchedules.runRandomFaults(cluster);
    }
    new ProgressChecker(cluster).awaitFullMembership();
    // The state that the replicas have recovered must decide, and answer queries, like the model.
    simulation.runFor(Duration.ofSeconds(1));
    client.stopRequests();
  }
}
