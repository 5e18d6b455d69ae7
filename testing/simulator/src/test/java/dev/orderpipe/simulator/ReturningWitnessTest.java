package dev.orderpipe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.node.Node;
import dev.orderpipe.node.NodeDisks;
import dev.orderpipe.node.NodeHooks;
import dev.orderpipe.node.NodeIdentity;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A running replica receives new entries before the sequencers receive its reports. The nodes run
 * without the simulator's checkers, which permit no second history.
 */
class ReturningWitnessTest {
  private record RunningNode(SimulatedProcess process, SimulatedDisk disk, Node node) {}

  private final Simulation simulation = new Simulation(1);
  private final ClusterSpec spec = ClusterSpec.createDefault();
  private final Key key = Key.generate(simulation.createRandom());
  private final Map<NodeConfig, RunningNode> nodes = new HashMap<>();

  @ParameterizedTest
  @CsvSource({"order-1, true", "reply-1, true", "order-1, false", "reply-1, false"})
  void stopsThePartitionOnlyIfItsEntryWasLost(String witnessName, boolean losesEntries)
      throws IOException {
    for (NodeConfig config : spec.config().getNodes()) {
      SimulatedDisk disk = simulation.createDisk();
      new NodeDisks(disk, simulation.createDisk()).format(config.id().role());
      startNode(config, disk);
    }
    List<NodeConfig> others =
        spec.config().getNodes().stream()
            .filter(config -> !config.name().equals(witnessName))
            .toList();
    simulation.runFor(Duration.ofSeconds(3));
    Map<NodeConfig, SimulatedDisk> oldDisks = new HashMap<>();
    others.forEach(config -> oldDisks.put(config, nodes.get(config).disk().createCopy()));
    commitEntries(/* roundCount= */ 1);

    simulation.getNetwork().setOutboundLoss(witnessName, 1);
    others.forEach(config -> nodes.get(config).process().crash());
    simulation.runFor(Duration.ofSeconds(1));
    for (NodeConfig config : others) {
      startNode(config, losesEntries ? oldDisks.get(config) : nodes.get(config).disk());
    }
    commitEntries(/* roundCount= */ 5);
    assertThat(hasLeader()).isTrue();
    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(hasLeader()).isEqualTo(!losesEntries);
  }

  private void startNode(NodeConfig config, SimulatedDisk disk) throws IOException {
    SimulatedProcess process = simulation.createProcess(config.name());
    Node node =
        Node.open(
            new NodeIdentity(spec.config(), config, key, /* pid= */ 1),
            spec.settingsByPartition().getFirst(),
            process,
            new NodeDisks(disk, simulation.createDisk()),
            NodeHooks.NONE);
    process.start(node);
    nodes.put(config, new RunningNode(process, disk, node));
  }

  /** The leader logs each ejection and admission of a replica. */
  private void commitEntries(int roundCount) throws IOException {
    NodeConfig replica =
        spec.config().getNodes().stream()
            .filter(config -> config.id().role() == Role.RISK)
            .toList()
            .getLast();
    for (int round = 0; round < roundCount; round++) {
      nodes.get(replica).process().crash();
      simulation.runFor(Duration.ofSeconds(1));
      startNode(replica, nodes.get(replica).disk());
      simulation.runFor(Duration.ofSeconds(2));
    }
  }

  private boolean hasLeader() {
    return nodes.values().stream().anyMatch(running -> running.node().getStatus().leader());
  }
}
