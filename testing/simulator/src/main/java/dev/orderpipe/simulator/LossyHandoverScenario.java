package dev.orderpipe.simulator;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.simulatedio.SimulatedNetwork;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import dev.orderpipe.workload.load.LoadPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** Each leader becomes slow in turn, and hands over to a successor that lacks committed entries. */
final class LossyHandoverScenario implements Scenario {
  private static final int HANDOVER_COUNT = 2;
  private static final double LOSS_PROBABILITY = 0.5;

  /** Loss that starts earlier gets the successor ejected, and the other peer then leads. */
  private static final Duration LOSS_DELAY = Duration.ofMillis(140);

  private static final Duration HANDOVER_LIMIT = Duration.ofSeconds(20);

  @Override
  public SimulatedCluster createCluster(Simulation simulation) throws IOException {
    LoadPlan plan = Scenario.drawLoadPlan(simulation.createRandom(), /* rate= */ 1000);
    return new SimulatedCluster(
        simulation, ClusterSpec.createDefault(), GatewaySettings.DEFAULT, plan);
  }

  @Override
  public void injectFaults(SimulatedCluster cluster) {
    Simulation simulation = cluster.getSimulation();
    SimulatedNetwork network = simulation.getNetwork();
    RandomGenerator random = simulation.createRandom();
    ProgressChecker progress = new ProgressChecker(cluster);
    for (int i = 0; i < HANDOVER_COUNT; i++) {
      progress.awaitFullMembership();
      simulation.runFor(Duration.ofMillis(1500));
      SimulatedNode leader = cluster.findLeader(0).orElseThrow();
      SimulatedNode successor =
          cluster.getGroup(leader).get(leader.getConfig().id().getPeer(0).replicaIndex());
      Duration delay = Duration.ofMillis(random.nextInt(6, 10));
      network.setOutboundDelay(leader.getName(), delay, delay);
      simulation.runFor(LOSS_DELAY);
      network.setInboundLoss(successor.getName(), LOSS_PROBABILITY);
      progress.awaitCondition(
          leader + " hands over",
          () -> cluster.findLeader(0).filter(next -> !next.equals(leader)).isPresent(),
          HANDOVER_LIMIT);
      network.heal();
    }
  }
}
