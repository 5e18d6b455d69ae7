package dev.orderpipe.simulator;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import dev.orderpipe.workload.load.LoadPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On three machines, one replica of each stage fails, each on another machine. No machine then has
 * a whole chain of replicas, and yet no request may wait for a failure detector.
 */
record BrokenChainsScenario() implements Scenario {
  private static final Logger LOG = LoggerFactory.getLogger(BrokenChainsScenario.class);

  @Override
  public SimulatedCluster createCluster(Simulation simulation) throws IOException {
    RandomGenerator random = simulation.createRandom();
    LoadPlan plan = Scenario.drawLoadPlan(random, Draws.drawLogUniform(random, 20, 2000));
    return new SimulatedCluster(
        simulation, ClusterSpec.createDefault(), GatewaySettings.DEFAULT, plan);
  }

  @Override
  public void injectFaults(SimulatedCluster cluster) {
    Simulation simulation = cluster.getSimulation();
    RandomGenerator random = simulation.createRandom();
    new ProgressChecker(cluster).awaitFullMembership();
    simulation.runFor(SingleFaultScenario.WARM_UP);
    cluster.getProber().getDelayChecker().setLimit(SingleFaultScenario.NO_PAUSE_LIMIT);

    List<Role> stagesByReplica = new ArrayList<>(Role.STAGES);
    Collections.shuffle(stagesByReplica, random);
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      SimulatedNode replica =
          cluster.getGroup(0, stagesByReplica.get(replicaIndex)).get(replicaIndex);
      LOG.info("FAULT {}", replica);
      switch (random.nextInt(3)) {
        case 0 -> replica.crash();
        case 1 -> replica.getProcess().pause();
        default -> simulation.getNetwork().isolate(replica.getName());
      }
      simulation.runFor(Duration.ofMillis(Draws.drawLogUniform(random, 1, 1000)));
    }

    simulation.getNetwork().heal();
    for (SimulatedNode node : cluster.getNodes()) {
      node.getProcess().resume();
      node.startIfDown();
    }
    new ProgressChecker(cluster).awaitFullMembership();
  }
}
