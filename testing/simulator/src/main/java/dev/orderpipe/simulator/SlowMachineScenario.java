package dev.orderpipe.simulator;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.simulatedio.SimulatedNetwork;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.check.CheckFailure;
import dev.orderpipe.simulator.check.DelayChecker;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import dev.orderpipe.workload.load.LoadPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's machine stays alive, but becomes slow, or its link to the clients flaps. Within 2 s
 * requests must be fast again, and stay so without a further view change.
 */
record SlowMachineScenario(Kind kind) implements Scenario {
  enum Kind {
    DELAY,
    JITTER,
    PROCESSOR,
    DISK,
    FLAPPING_LINK
  }

  private static final Logger LOG = LoggerFactory.getLogger(SlowMachineScenario.class);
  private static final Duration REACTION_LIMIT = Duration.ofSeconds(2);
  private static final Duration DELAY_LIMIT = Duration.ofMillis(15);
  private static final Duration FLAP_INTERVAL = Duration.ofMillis(500);
  private static final int FLAP_COUNT = 5;

  @Override
  public SimulatedCluster createCluster(Simulation simulation) throws IOException {
    LoadPlan plan = Scenario.drawLoadPlan(simulation.createRandom(), /* rate= */ 300);
    return new SimulatedCluster(
        simulation, ClusterSpec.createDefault(), GatewaySettings.DEFAULT, plan);
  }

  @Override
  public void injectFaults(SimulatedCluster cluster) {
    Simulation simulation = cluster.getSimulation();
    RandomGenerator random = simulation.createRandom();
    DelayChecker delays = cluster.getProber().getDelayChecker();
    new ProgressChecker(cluster).awaitFullMembership();
    simulation.runFor(Duration.ofMillis(random.nextInt(300, 600)));
    SimulatedNode slowLeader = cluster.findLeader(0).orElseThrow();
    LOG.info("FAULT {}: {}", kind, slowLeader);
    delays.setLimit(Duration.ofSeconds(1));
    startFault(cluster, slowLeader, random);
    simulation.runFor(REACTION_LIMIT);

    NodeStatus settled = getLeaderStatus(cluster);
    delays.setLimit(DELAY_LIMIT);
    simulation.runFor(Duration.ofSeconds(3));
    NodeStatus last = getLeaderStatus(cluster);
    boolean hasHandedOver =
        !slowLeader.getStatus().orElseThrow().leader()
            && last.assessment().warning().equals("slow machine: " + slowLeader.getConfig().id());
    if (last.view() != settled.view() || hasHandedOver == (kind == Kind.FLAPPING_LINK)) {
      throw new CheckFailure(
          SlowMachineScenario.class,
          "after %s of %s, the leader's status was %s and then %s"
              .formatted(kind, slowLeader, settled, last));
    }
    delays.clearLimit();
    simulation.getNetwork().heal();
    cluster.getHost(slowLeader).getCore().setDatagramCostNs(0);
  }

  private void startFault(SimulatedCluster cluster, SimulatedNode leader, RandomGenerator random) {
    SimulatedNetwork network = cluster.getSimulation().getNetwork();
    List<SimulatedNode> machine = cluster.getMachine(leader.getConfig().id().replicaIndex());
    Duration delay = Duration.ofMillis(Draws.drawLogUniform(random, 4, 41));
    switch (kind) {
      case DELAY -> machine.forEach(node -> network.setOutboundDelay(node.getName(), delay, delay));
      case JITTER ->
          machine.forEach(
              node ->
                  network.setOutboundDelay(node.getName(), Duration.ZERO, Duration.ofMillis(60)));
      case PROCESSOR ->
          cluster.getHost(leader).getCore().setDatagramCostNs(random.nextLong(200_000, 400_000));
      case DISK -> machine.forEach(node -> node.getDataDisk().setLatency(delay, delay));
      case FLAPPING_LINK -> scheduleFlaps(cluster, leader);
    }
  }

  private static void scheduleFlaps(SimulatedCluster cluster, SimulatedNode leader) {
    Simulation simulation = cluster.getSimulation();
    SimulatedNetwork network = simulation.getNetwork();
    for (long i = 0; i < FLAP_COUNT; i++) {
      simulation.schedule(
          FLAP_INTERVAL.multipliedBy(2 * i),
          () -> {
            network.partition(leader.getName(), cluster.getProber().getProcess().getName());
            network.partition(leader.getName(), cluster.getLoadProcess().getName());
          });
      simulation.schedule(FLAP_INTERVAL.multipliedBy(2 * i + 1), network::heal);
    }
  }

  private static NodeStatus getLeaderStatus(SimulatedCluster cluster) {
    return cluster.findLeader(0).flatMap(SimulatedNode::getStatus).orElseThrow();
  }
}
