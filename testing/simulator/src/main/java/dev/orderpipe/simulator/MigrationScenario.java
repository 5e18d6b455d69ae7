package dev.orderpipe.simulator;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.node.slot.ReplaceClient;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedHost;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import dev.orderpipe.simulator.cluster.SimulatedReplaceCommand;
import dev.orderpipe.workload.load.LoadPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An operator moves all 12 slots to the spares, and no request is refused or delayed over 1 s. Then
 * the old machines disappear, the new ones lose power, and the gateways restart with the initial
 * configuration.
 */
record MigrationScenario() implements Scenario {
  private static final Duration DELAY_LIMIT = Duration.ofSeconds(1);
  private static final Duration MOVE_TIMEOUT = Duration.ofSeconds(10);

  @Override
  public SimulatedCluster createCluster(Simulation simulation) throws IOException {
    LoadPlan plan = Scenario.drawLoadPlan(simulation.createRandom(), 200);
    ClusterSpec spec =
        ClusterSpec.createDefault().withSpares(NodeId.GROUP_SIZE, Duration.ofHours(1));
    return new SimulatedCluster(simulation, spec, GatewaySettings.DEFAULT, plan);
  }

  @Override
  public void injectFaults(SimulatedCluster cluster) {
    ProgressChecker progress = new ProgressChecker(cluster);
    progress.awaitFullMembership();
    cluster.getProber().getDelayChecker().setLimit(DELAY_LIMIT);
    List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes());
    Collections.shuffle(nodes, cluster.getSimulation().createRandom());
    for (SimulatedNode node : nodes) {
      SimulatedHost spare = cluster.getSpares().get(node.getConfig().id().replicaIndex());
      ReplaceClient client = SimulatedReplaceCommand.start(cluster, node, spare).client();
      progress.awaitCondition(
          node + " is replaced", () -> client.isFinished() && node.isFenced(), MOVE_TIMEOUT);
    }
    cluster.getProber().getDelayChecker().clearLimit();
    cluster.getHosts().forEach(SimulatedHost::losePower);
    cluster.getSpares().forEach(SimulatedHost::startIfDown);
    IntStream.rangeClosed(1, cluster.getConfig().gatewayCount()).forEach(cluster::restartGateway);
  }
}
