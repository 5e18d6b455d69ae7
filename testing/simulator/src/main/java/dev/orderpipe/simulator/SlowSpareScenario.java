package dev.orderpipe.simulator;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.simulatedio.SimulatedNetwork;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Supplier;

/** A replica's slot is replaced on a spare that cannot keep up, and must move to the other one. */
final class SlowSpareScenario implements Scenario {
  private static final Duration REPLACEMENT_DELAY = Duration.ofSeconds(1);
  private static final Duration MOVE_LIMIT = Duration.ofSeconds(45);

  /** Above the ejection timeout. The reports still arrive regularly, so the node is not silent. */
  private static final Duration LAG = Duration.ofMillis(900);

  @Override
  public SimulatedCluster createCluster(Simulation simulation) throws IOException {
    return new SimulatedCluster(
        simulation,
        ClusterSpec.createDefault().withSpares(2, REPLACEMENT_DELAY),
        GatewaySettings.DEFAULT,
        Scenario.drawLoadPlan(simulation.createRandom(), /* rate= */ 50));
  }

  @Override
  public void injectFaults(SimulatedCluster cluster) {
    Role stage = Draws.drawElement(cluster.getSimulation().createRandom(), Role.STAGES);
    Supplier<SimulatedNode> instance = () -> cluster.getGroup(0, stage).getFirst();
    ProgressChecker progress = new ProgressChecker(cluster);
    progress.awaitFullMembership();
    SimulatedNode original = instance.get();
    original.getProcess().pause();
    progress.awaitCondition(
        "the slot moves", () -> instance.get().getConfig().generation() == 1, MOVE_LIMIT);
    original.getProcess().resume();
    SimulatedNetwork network = cluster.getSimulation().getNetwork();
    network.setOutboundDelay(instance.get().getName(), LAG, LAG);
    cluster.getProber().getDelayChecker().setLimit(Duration.ofSeconds(1));
    progress.awaitCondition(
        "the slot moves again", () -> instance.get().getConfig().generation() == 2, MOVE_LIMIT);
    network.heal();
  }
}
