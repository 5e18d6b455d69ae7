package dev.orderpipe.simulator;

import static dev.orderpipe.simulator.SingleFaultScenario.EJECTION_LIMIT;
import static dev.orderpipe.simulator.SingleFaultScenario.LOSS_PROBABILITY;
import static dev.orderpipe.simulator.SingleFaultScenario.listEjectedNodes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** The load is so low that probes must supply the evidence against all four nodes of a machine. */
class LossyMachineSimulationTest {
  @RepeatedTest(15)
  void ejectsEveryNodeOfTheMachine(RepetitionInfo repetition) throws IOException {
    Simulation simulation = new Simulation(repetition.getCurrentRepetition());
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulation,
            ClusterSpec.createDefault(1, 3),
            GatewaySettings.DEFAULT,
            Scenario.drawLoadPlan(simulation.createRandom(), 300));
    ProgressChecker progress = new ProgressChecker(cluster);
    progress.awaitLoadStart();
    progress.awaitFullMembership();
    List<SimulatedNode> machine = cluster.getMachine(repetition.getCurrentRepetition() % 3);
    List<NodeId> expectedNodes = machine.stream().map(node -> node.getConfig().id()).toList();

    for (SimulatedNode sender : machine) {
      for (SimulatedNode receiver : cluster.getNodes()) {
        if (!machine.contains(receiver)) {
          simulation
              .getNetwork()
              .setLinkLoss(sender.getName(), receiver.getName(), LOSS_PROBABILITY);
        }
      }
    }

    long startNs = simulation.getNowNs();
    // One node at a time is probed.
    for (int count = 1; count <= expectedNodes.size(); count++) {
      int minCount = count;
      progress.awaitCondition(
          minCount + " nodes are ejected",
          () -> listEjectedNodes(cluster).size() >= minCount,
          EJECTION_LIMIT);
    }
    assertThat(Duration.ofNanos(simulation.getNowNs() - startNs)).isLessThan(Duration.ofSeconds(8));
    assertThat(listEjectedNodes(cluster)).containsExactlyInAnyOrderElementsOf(expectedNodes);
  }
}
