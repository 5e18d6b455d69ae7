package dev.orderpipe.simulator;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.fault.ReplacementSchedule;
import dev.orderpipe.workload.load.LoadPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Tiny limits and any number of simultaneous faults. Only safety and recovery are expected. */
record OverlappingFaultsScenario(Consumer<SimulatedCluster> schedule, int spareCount)
    implements Scenario {
  OverlappingFaultsScenario(Consumer<SimulatedCluster> schedule) {
    this(schedule, 0);
  }

  static OverlappingFaultsScenario createWithReplacements() {
    return new OverlappingFaultsScenario(ReplacementSchedule::runReplacements, /* spareCount= */ 4);
  }

  @Override
  public SimulatedCluster createCluster(Simulation simulation) throws IOException {
    RandomGenerator random = simulation.createRandom();
    GatewaySettings gatewaySettings =
        GatewaySettings.DEFAULT
            .withRequestTimeout(Duration.ofMillis(Draws.drawLogUniform(random, 50, 10_000)))
            .withQueueCapacity(Draws.drawLogUniform(random, 16, 10_000));
    LoadPlan plan = Scenario.drawLoadPlan(random, Draws.drawLogUniform(random, 50, 1000));
    Duration replacementDelay = Duration.ofMillis(Draws.drawLogUniform(random, 1, 500));
    ClusterSpec spec = ClusterSpec.drawTiny(random).withSpares(spareCount, replacementDelay);
    return new SimulatedCluster(
        simulation,
        random.nextInt(3) == 0 ? spec.withIdReuse(Draws.drawLogUniform(random, 50, 5000)) : spec,
        gatewaySettings,
        plan.withSharedSockets(plan.seed() % 2 == 0));
  }

  @Override
  public void injectFaults(SimulatedCluster cluster) {
    schedule.accept(cluster);
  }
}
