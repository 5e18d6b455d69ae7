package dev.orderpipe.simulator;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Ranges;
import dev.orderpipe.protocol.config.FailureDomains;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.check.CheckFailure;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedHost;
import dev.orderpipe.workload.load.LoadPlan;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.random.RandomGenerator;

/**
 * Machines of a cluster with many partitions die, and a spare with them. Their slots must spread
 * evenly over the spares that the failure domains permit. Then the machines return.
 */
record FleetScenario(int partitionCount) implements Scenario {
  private static final int MAX_PARTITION_COUNT = 75;
  private static final int NODES_PER_HOST = 4;
  private static final int SPARE_COUNT = 15;
  private static final int DEAD_HOST_COUNT = 3;
  private static final Duration REPLACEMENT_DELAY = Duration.ofMillis(300);

  FleetScenario {
    Ranges.checkRange("partitionCount", partitionCount, DEAD_HOST_COUNT, MAX_PARTITION_COUNT);
  }

  @Override
  public SimulatedCluster createCluster(Simulation simulation) throws IOException {
    LoadPlan plan = Scenario.drawLoadPlan(simulation.createRandom(), 300);
    ClusterSpec spec =
        ClusterSpec.createDefault(partitionCount, partitionCount * NodeId.COUNT / NODES_PER_HOST)
            .withSpares(SPARE_COUNT, REPLACEMENT_DELAY)
            .withDomains()
            .withTinySettings(simulation.createRandom());
    return new SimulatedCluster(simulation, spec, GatewaySettings.DEFAULT, plan);
  }

  @Override
  public void injectFaults(SimulatedCluster cluster) {
    RandomGenerator random = cluster.getSimulation().createRandom();
    ProgressChecker progress = new ProgressChecker(cluster);
    progress.awaitFullMembership();
    FailureDomains domains = cluster.getConfig().replacement().domains();
    InetAddress member = Draws.drawElement(random, cluster.getHosts()).getAddress();
    List<SimulatedHost> hosts = new ArrayList<>(cluster.getHosts());
    hosts.removeIf(host -> !domains.canFailTogether(member, host.getAddress()));
    Collections.shuffle(hosts, random);
    List<SimulatedHost> spares = new ArrayList<>(hosts);
    spares.retainAll(cluster.getSpares());
    hosts.removeAll(spares);

    spares.removeFirst().losePower();
    hosts.subList(0, DEAD_HOST_COUNT).forEach(SimulatedHost::losePower);
    long lostCount = cluster.getNodes().stream().filter(node -> node.getStatus().isEmpty()).count();
    progress.awaitFullMembership();
    checkDistribution(cluster, spares, lostCount);
    cluster.getHosts().forEach(SimulatedHost::startIfDown);
  }

  private static void checkDistribution(
      SimulatedCluster cluster, List<SimulatedHost> spares, long lostCount) {
    LongSummaryStatistics counts =
        spares.stream()
            .mapToLong(
                spare ->
                    cluster.getNodes().stream()
                        .filter(node -> node.getConfig().isOn(spare.getAddress()))
                        .count())
            .summaryStatistics();
    if (counts.getSum() != lostCount || counts.getMax() - counts.getMin() > 1) {
      throw new CheckFailure(
          FleetScenario.class,
          lostCount + " slots were lost, but the eligible spares have " + counts);
    }
  }
}
