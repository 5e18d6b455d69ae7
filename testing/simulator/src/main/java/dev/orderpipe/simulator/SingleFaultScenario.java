package dev.orderpipe.simulator;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedNetwork;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.check.CheckFailure;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import dev.orderpipe.workload.load.LoadPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The default limits and one fault in a healthy cluster, for which the time bounds hold too. */
record SingleFaultScenario(Kind kind) implements Scenario {
  enum Kind {
    /** A replica fails and rejoins, without a pause. */
    REPLICA_FAILURE,
    /** A sequencer fails and returns, and no request is refused or delayed over 1 s. */
    SEQUENCER_FAILURE,
    /** Two nodes of a group crash. Requests are refused within 1 s, and none is answered. */
    MAJORITY_LOSS,
    /** A node loses 1% of its datagrams. It, and no other, is ejected. */
    PACKET_LOSS
  }

  private static final Logger LOG = LoggerFactory.getLogger(SingleFaultScenario.class);
  static final Duration WARM_UP = Duration.ofMillis(300);
  private static final Duration FAILOVER_LIMIT = Duration.ofSeconds(1);

  /** Below every failure detector's timeout, so a pipeline that waits for one exceeds it. */
  static final Duration NO_PAUSE_LIMIT = Duration.ofMillis(10);

  /** The 1 s that holds at full load, scaled for the fewer datagrams of a simulated load. */
  static final Duration EJECTION_LIMIT = Duration.ofSeconds(3);

  private static final String FULL_DISK = "full disk";
  static final double LOSS_PROBABILITY = 0.01;

  @Override
  public SimulatedCluster createCluster(Simulation simulation) throws IOException {
    LoadPlan plan =
        Scenario.drawLoadPlan(simulation.createRandom(), kind == Kind.PACKET_LOSS ? 5000 : 300);
    return new SimulatedCluster(
        simulation, ClusterSpec.createDefault(), GatewaySettings.DEFAULT, plan);
  }

  @Override
  public void injectFaults(SimulatedCluster cluster) {
    RandomGenerator random = cluster.getSimulation().createRandom();
    new ProgressChecker(cluster).awaitFullMembership();
    cluster.getSimulation().runFor(WARM_UP.plusNanos(random.nextLong(WARM_UP.toNanos())));
    switch (kind) {
      case REPLICA_FAILURE -> {
        List<SimulatedNode> group = cluster.getGroup(0, Draws.drawElement(random, Role.STAGES));
        failNode(cluster, Draws.drawElement(random, group), NO_PAUSE_LIMIT, random);
      }
      case SEQUENCER_FAILURE -> {
        SimulatedNode member = Draws.drawElement(random, cluster.getGroup(0, Role.SEQUENCER));
        failNode(
            cluster,
            random.nextBoolean() ? member : cluster.findLeader(0).orElseThrow(),
            FAILOVER_LIMIT,
            random);
      }
      case MAJORITY_LOSS -> crashMajority(cluster, random);
      case PACKET_LOSS -> dropDatagrams(cluster, random);
    }
  }

  private static void failNode(
      SimulatedCluster cluster, SimulatedNode node, Duration delayLimit, RandomGenerator random) {
    SimulatedNetwork network = cluster.getSimulation().getNetwork();
    Map.Entry<String, Runnable> failure =
        Draws.drawElement(
            random,
            List.<Map.Entry<String, Runnable>>of(
                Map.entry("crash", node::crash),
                Map.entry("power loss", node::losePower),
                Map.entry("pause", node.getProcess()::pause),
                Map.entry("isolation", () -> network.isolate(node.getName())),
                Map.entry("inbound partition", () -> network.setInboundLoss(node.getName(), 1)),
                Map.entry("outbound partition", () -> network.setOutboundLoss(node.getName(), 1)),
                Map.entry("stalled disk", () -> node.getDataDisk().setStalled(true)),
                Map.entry(FULL_DISK, () -> node.getDataDisk().setCapacityBytes(0)),
                Map.entry("empty disk", () -> eraseNode(node))));
    cluster.getProber().getDelayChecker().setLimit(delayLimit);
    LOG.info("FAULT {}: {}", failure.getKey(), node);
    boolean mayExit = failure.getKey().equals(FULL_DISK);
    if (mayExit) {
      node.beginDiskFault();
    }
    failure.getValue().run();
    cluster.getSimulation().runFor(Duration.ofMillis(Draws.drawLogUniform(random, 20, 3000)));
    LOG.info("END {}: {}", failure.getKey(), node);
    network.heal();
    node.getDataDisk().setStalled(false);
    node.getDataDisk().setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    if (mayExit) {
      node.endDiskFault();
    }
    node.getProcess().resume();
    node.startIfDown();
    new ProgressChecker(cluster).awaitFullMembership();
    if (cluster.getCheckers().getFirst().getLostBatchCount() > 0) {
      throw new CheckFailure(SingleFaultScenario.class, "one fault lost a speculative entry");
    }
  }

  private static void eraseNode(SimulatedNode node) {
    node.crash();
    node.getDataDisk().erase();
  }

  private static void crashMajority(SimulatedCluster cluster, RandomGenerator random) {
    List<SimulatedNode> nodes =
        new ArrayList<>(cluster.getGroup(0, Draws.drawElement(random, Role.ALL)));
    nodes.remove(random.nextInt(nodes.size()));
    LOG.info("FAULT crash: {}", nodes);
    nodes.forEach(SimulatedNode::crash);
    new ProgressChecker(cluster)
        .awaitCondition(
            "requests are refused", () -> !cluster.getProber().isAvailable(), FAILOVER_LIMIT);
    long decidedCount = cluster.getLoad().getDecidedCount();
    BooleanSupplier isServing =
        () ->
            cluster.getProber().isAvailable() || cluster.getLoad().getDecidedCount() > decidedCount;
    if (cluster.getSimulation().runUntil(isServing, Duration.ofMillis(random.nextInt(2000)))) {
      throw new CheckFailure(SingleFaultScenario.class, "requests were taken without " + nodes);
    }
    nodes.forEach(SimulatedNode::startIfDown);
  }

  private static void dropDatagrams(SimulatedCluster cluster, RandomGenerator random) {
    SimulatedNetwork network = cluster.getSimulation().getNetwork();
    SimulatedNode node = Draws.drawElement(random, cluster.getNodes());
    boolean inbound = random.nextBoolean();
    LOG.info("FAULT {} loss: {}", inbound ? "inbound" : "outbound", node);
    network.setInboundLoss(node.getName(), inbound ? LOSS_PROBABILITY : 0);
    network.setOutboundLoss(node.getName(), inbound ? 0 : LOSS_PROBABILITY);
    cluster.getProber().getDelayChecker().setLimit(FAILOVER_LIMIT);
    new ProgressChecker(cluster)
        .awaitCondition(
            node + " is ejected", () -> !listEjectedNodes(cluster).isEmpty(), EJECTION_LIMIT);
    cluster.getSimulation().runFor(WARM_UP);
    if (!listEjectedNodes(cluster).equals(List.of(node.getConfig().id()))) {
      throw new CheckFailure(
          SingleFaultScenario.class, "loss at " + node + " ejected " + listEjectedNodes(cluster));
    }
    network.heal();
  }

  static List<NodeId> listEjectedNodes(SimulatedCluster cluster) {
    return cluster.findLeader(0).flatMap(SimulatedNode::getStatus).stream()
        .flatMap(status -> status.ejections().stream())
        .map(NodeStatus.Ejection::node)
        .toList();
  }
}
