package dev.orderpipe.simulator;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.simulatedio.NetworkConditions;
import dev.orderpipe.simulatedio.SimulatedNetwork;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.check.CheckFailure;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedHost;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import dev.orderpipe.simulator.fault.SlowCores;
import dev.orderpipe.workload.latency.LatencyReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A partition of a large fleet: three nearly saturated one-core machines, many gateways with a low
 * rate each, and packet loss. Two machines fail, the second as soon as the first one's nodes have
 * caught up. No request may be refused, or delayed by more than 1 s.
 */
record SmallMachineScenario() implements Scenario {
  private static final Logger LOG = LoggerFactory.getLogger(SmallMachineScenario.class);
  private static final List<Integer> GATEWAY_COUNTS = List.of(100, 200);
  private static final int REQUESTS_PER_SECOND = 1600;
  private static final int FAILURE_COUNT = 2;
  private static final double LOSS_PROBABILITY = 0.01;
  private static final long MAX_DELAY_MS = 1000;
  private static final Duration REPLACEMENT_DELAY = Duration.ofSeconds(1);
  private static final Duration MAX_OUTAGE = Duration.ofMillis(1200);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);
  private static final NetworkConditions NETWORK =
      NetworkConditions.RELIABLE.withLatency(Duration.ofNanos(200_000), Duration.ofMillis(1));

  @Override
  public SimulatedCluster createCluster(Simulation simulation) throws IOException {
    RandomGenerator random = simulation.createRandom();
    ClusterSpec spec =
        ClusterSpec.createForSmallMachines(Draws.drawElement(random, GATEWAY_COUNTS))
            .withSpares(FAILURE_COUNT, REPLACEMENT_DELAY);
    return new SimulatedCluster(
        simulation,
        spec,
        GatewaySettings.DEFAULT,
        Scenario.drawLoadPlan(random, REQUESTS_PER_SECOND));
  }

  @Override
  public void injectFaults(SimulatedCluster cluster) {
    Simulation simulation = cluster.getSimulation();
    RandomGenerator random = simulation.createRandom();
    new ProgressChecker(cluster).awaitFullMembership();
    SlowCores cores = new SlowCores(cluster);
    startPacketLoss(cluster, random);
    for (int i = 0; i < FAILURE_COUNT; i++) {
      simulation.runFor(Duration.ofMillis(random.nextInt(500, 1000)));
      failMachine(cluster, cores, random);
    }
    cores.restoreSpeed();
    simulation.getNetwork().setConditions(NetworkConditions.RELIABLE);
    simulation.getNetwork().heal();
    cluster.getHosts().forEach(SimulatedHost::startIfDown);
  }

  @Override
  public void checkLatency(LatencyReport latency) {
    long maxDelayMs = TimeUnit.MICROSECONDS.toMillis(latency.decidedLatency().maxMicros());
    long undecidedCount = latency.getRefusedCount() + latency.getUnansweredCount();
    if (maxDelayMs > MAX_DELAY_MS || undecidedCount > 0) {
      throw new CheckFailure(
          SmallMachineScenario.class,
          "%d requests were not decided and the slowest decision took %d ms; expected 0 and at most %d ms"
              .formatted(undecidedCount, maxDelayMs, MAX_DELAY_MS));
    }
  }

  /** Drops datagrams on all links, or those that one machine sends. */
  private static void startPacketLoss(SimulatedCluster cluster, RandomGenerator random) {
    SimulatedNetwork network = cluster.getSimulation().getNetwork();
    if (random.nextInt(3) > 0) {
      LOG.info("FAULT loss: all links");
      network.setConditions(NETWORK.withLoss(LOSS_PROBABILITY));
    } else {
      List<SimulatedNode> nodes = cluster.getMachine(random.nextInt(NodeId.GROUP_SIZE));
      LOG.info("FAULT outbound loss: {}", nodes);
      network.setConditions(NETWORK);
      nodes.forEach(node -> network.setOutboundLoss(node.getName(), LOSS_PROBABILITY));
    }
  }

  /** The machine falls silent. Then it restarts without its unsynced writes, or is replaced. */
  private static void failMachine(
      SimulatedCluster cluster, SlowCores cores, RandomGenerator random) {
    ProgressChecker progress = new ProgressChecker(cluster);
    SimulatedNode anyNode = Draws.drawElement(random, cluster.getNodes());
    SimulatedHost host =
        cluster.getHost(random.nextBoolean() ? anyNode : cluster.findLeader(0).orElse(anyNode));
    List<SimulatedNode> nodes =
        cluster.getNodes().stream().filter(node -> cluster.getHost(node).equals(host)).toList();
    LOG.info("FAULT power loss: {}", nodes);
    // Unlike a crashed process, a paused one does not refuse connections.
    nodes.forEach(node -> node.getProcess().pause());
    cores.startSlowdown();
    cluster.getSimulation().runFor(Duration.ofNanos(random.nextLong(MAX_OUTAGE.toNanos())));
    host.losePower();
    if (random.nextBoolean()) {
      host.startIfDown();
    } else {
      progress.awaitCondition(
          "a slot moves",
          () -> nodes.stream().anyMatch(SimulatedNode::isReplaced),
          RECOVERY_TIMEOUT);
      cores.startSlowdown();
    }
    progress.awaitCondition(
        "every node has caught up",
        () -> cluster.getNodes().stream().allMatch(SmallMachineScenario::hasCaughtUp),
        RECOVERY_TIMEOUT);
    cores.markCold(host);
    cluster.getSpares().forEach(cores::markCold);
  }

  private static boolean hasCaughtUp(SimulatedNode node) {
    return node.getStatus().filter(NodeStatus::caughtUp).isPresent();
  }
}
