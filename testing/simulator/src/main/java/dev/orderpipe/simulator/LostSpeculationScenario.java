package dev.orderpipe.simulator;

import dev.orderpipe.client.GatewaySettings;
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
 * The stages apply entries that no disk holds, and the sequencers that have those in memory then
 * fail together. No such entry may be answered, and all replicas must return to the log.
 */
record LostSpeculationScenario(Kind kind) implements Scenario {
  enum Kind {
    /** All three sequencers lose power. */
    POWER_LOSS,
    /** The leader and the only follower that has the entries lose power. */
    TWO_POWER_LOSSES,
    /** The leader crashes, and that follower is cut off until the log has continued without it. */
    CRASH_AND_ISOLATION
  }

  private static final Logger LOG = LoggerFactory.getLogger(LostSpeculationScenario.class);
  private static final int REPETITION_COUNT = 3;

  @Override
  public SimulatedCluster createCluster(Simulation simulation) throws IOException {
    RandomGenerator random = simulation.createRandom();
    LoadPlan plan = Scenario.drawLoadPlan(random, Draws.drawLogUniform(random, 100, 2000));
    ClusterSpec spec =
        random.nextBoolean() ? ClusterSpec.createDefault() : ClusterSpec.drawTiny(random);
    return new SimulatedCluster(simulation, spec, GatewaySettings.DEFAULT, plan);
  }

  @Override
  public void injectFaults(SimulatedCluster cluster) {
    RandomGenerator random = cluster.getSimulation().createRandom();
    for (int i = 0; i < REPETITION_COUNT; i++) {
      new ProgressChecker(cluster).awaitFullMembership();
      cluster.getSimulation().runFor(SingleFaultScenario.WARM_UP);
      cluster.findLeader(0).ifPresent(leader -> loseEntries(cluster, leader, random));
    }
  }

  private void loseEntries(SimulatedCluster cluster, SimulatedNode leader, RandomGenerator random) {
    Simulation simulation = cluster.getSimulation();
    List<SimulatedNode> sequencers = cluster.getGroup(0, Role.SEQUENCER);
    List<SimulatedNode> followers = new ArrayList<>(sequencers);
    followers.remove(leader);
    Collections.shuffle(followers, random);
    LOG.info("FAULT {}: {} and {} hold the entries", kind, leader, followers.getFirst());

    sequencers.forEach(node -> node.getDataDisk().setStalled(true));
    if (kind != Kind.POWER_LOSS) {
      simulation.getNetwork().setLinkLoss(leader.getName(), followers.getLast().getName(), 1);
    }
    simulation.runFor(Duration.ofMillis(Draws.drawLogUniform(random, 2, 30)));
    switch (kind) {
      case POWER_LOSS -> sequencers.forEach(SimulatedNode::losePower);
      case TWO_POWER_LOSSES ->
          List.of(leader, followers.getFirst()).forEach(SimulatedNode::losePower);
      case CRASH_AND_ISOLATION -> leader.crash();
    }
    simulation.getNetwork().heal();
    sequencers.forEach(node -> node.getDataDisk().setStalled(false));
    if (kind == Kind.CRASH_AND_ISOLATION) {
      simulation.getNetwork().isolate(followers.getFirst().getName());
    }
    sequencers.forEach(SimulatedNode::startIfDown);
    simulation.runFor(Duration.ofMillis(Draws.drawLogUniform(random, 200, 3000)));
    simulation.getNetwork().heal();
  }
}
