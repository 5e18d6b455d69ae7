package dev.orderpipe.simulator;

import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.workload.generator.BackOfficeMix;
import dev.orderpipe.workload.generator.Bursts;
import dev.orderpipe.workload.generator.Phase;
import dev.orderpipe.workload.generator.RequestMix;
import dev.orderpipe.workload.generator.Traffic;
import dev.orderpipe.workload.latency.LatencyReport;
import dev.orderpipe.workload.load.LoadPlan;
import java.io.IOException;
import java.util.random.RandomGenerator;

/** What happens to a cluster between its start and the final checks. */
interface Scenario {
  SimulatedCluster createCluster(Simulation simulation) throws IOException;

  /** Runs the simulation under load, and returns with every fault ended. */
  void injectFaults(SimulatedCluster cluster);

  /** Throws if a check fails that needs the replies to all committed requests. */
  default void checkEnd() {}

  /** Throws if the load's latencies break a promise that holds under this scenario's faults. */
  default void checkLatency(LatencyReport latency) {}

  /** Returns a load that lasts until it is stopped, with far more retries than real traffic has. */
  static LoadPlan drawLoadPlan(RandomGenerator random, int rate) {
    RequestMix mix =
        new RequestMix(
            43,
            33,
            3,
            10,
            1,
            Draws.drawLogUniform(random, 10, 2000),
            new BackOfficeMix(8, 1, 2, 4));
    Bursts bursts = new Bursts(250, 1, Draws.drawLogUniform(random, 1, 200));
    Traffic traffic =
        new Traffic(mix, 0, random.nextInt(100), bursts).withUndatedPercent(random.nextInt(50));
    return LoadPlan.of(random.nextLong(), traffic, 0, new Phase(rate, /* seconds= */ 600));
  }
}
