package dev.orderpipe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.multicast.LinkSettings;
import dev.orderpipe.node.NodeSettings;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.site.SiteFaults.Target;
import dev.orderpipe.simulator.split.SimulatedSplitCommand;
import dev.orderpipe.simulator.split.SplitSites;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SplitSimulationTest {
  @ParameterizedTest
  @CsvSource({"1,false,true", "3,true,false", "5,true,true"})
  void splitsUnderCheckedLoad(long seed, boolean hasFaults, boolean hasStandby) throws IOException {
    assertThat(
            new SeedRun(seed)
                .execute(new SplitScenario(hasFaults, hasStandby))
                .get("simulator_splits_total"))
        .isPositive();
  }

  @Test
  void aChildThatRewoundBeforeItsForkAnswersAfterALossOfPower() throws IOException {
    new SeedRun(1)
        .execute(
            new DirectedScenario(SplitSimulationTest::createSmallRingSettings) {
              @Override
              void runSteps(SimulatedCluster cluster, SplitSites sites) throws IOException {
                Simulation simulation = cluster.getSimulation();
                SimulatedSplitCommand command = new SimulatedSplitCommand(simulation, sites, 0);
                simulation.schedule(
                    Duration.ofMillis(500),
                    () -> Objects.requireNonNull(command.findProcess()).crash());
                assertThat(command.trySplit()).isFalse();
                while (sites.listTargets(0, 1).stream()
                    .noneMatch(target -> target.isLeader().getAsBoolean())) {
                  sites.runFor(Duration.ofMillis(1));
                }
                sites.runFor(Duration.ofMillis(200));
                List<Target> child = sites.listTargets(0, 1);
                child.getLast().process().get().crash(); // The commit waits for all 12 nodes.
                // The loss of power also causes a rewind, so the earlier epoch must be higher than
                // that one.
                for (int count = 0; count < 3; count++) {
                  restartNodes(
                      child.stream().filter(target -> target.id().role() == Role.RISK).toList());
                  sites.runFor(Duration.ofSeconds(1));
                }
                assertThat(cluster.getConfig().getPartitionCount()).isOne();
                child.getLast().start().run();
                assertThat(command.trySplit()).isTrue();
                sites.runFor(Duration.ofMillis(200));
                restartNodes(child);
                sites.awaitCatchUp();
                sites.runFor(Duration.ofSeconds(2));
              }
            });
  }

  @Test
  void aLearnerKeepsUpWithFrequentCheckpoints() throws IOException {
    new SeedRun(1)
        .execute(
            new DirectedScenario(SplitSimulationTest::createFrequentCheckpointSettings) {
              @Override
              void runSteps(SimulatedCluster cluster, SplitSites sites) throws IOException {
                sites.startStandby();
                sites.runFor(Duration.ofSeconds(5));
                sites.switchOver();
                sites.switchOver();
              }
            });
  }

  /** A restarted stage then finds its input overwritten, which causes a rewind. */
  private static NodeSettings createSmallRingSettings(NodeSettings defaults) {
    LinkSettings link =
        defaults.replica().link().withCapacity(64 << 10, 32 << 10, /* maxBatches= */ 64);
    return new NodeSettings(
        defaults.log(),
        defaults.sequencer(),
        defaults.replica().withMemory(link, defaults.replica().tableCapacity()),
        defaults.storage(),
        defaults.profile());
  }

  private static NodeSettings createFrequentCheckpointSettings(NodeSettings defaults) {
    return new NodeSettings(
        defaults.log(),
        defaults.sequencer().withCheckpointInterval(Duration.ofMillis(50)),
        defaults.replica(),
        defaults.storage(),
        defaults.profile());
  }

  private static void restartNodes(List<Target> targets) {
    targets.forEach(target -> target.powerLoss().run());
    targets.forEach(target -> target.start().run());
  }

  /** The run's final checks fail unless every partition decides after the steps. */
  private abstract static class DirectedScenario implements Scenario {
    private final UnaryOperator<NodeSettings> changeSettings;

    DirectedScenario(UnaryOperator<NodeSettings> changeSettings) {
      this.changeSettings = changeSettings;
    }

    private NodeSettings createSettings(ClusterConfig config, int partition) {
      return changeSettings.apply(
          ClusterSpec.createDefault(config).settingsByPartition().get(partition));
    }

    abstract void runSteps(SimulatedCluster cluster, SplitSites sites) throws IOException;

    @Override
    public SimulatedCluster createCluster(Simulation simulation) throws IOException {
      ClusterConfig config = ClusterSpec.createDefault().config();
      ClusterSpec spec = new ClusterSpec(config, List.of(createSettings(config, 0)));
      SimulatedCluster cluster =
          new SimulatedCluster(
              simulation,
              spec,
              GatewaySettings.DEFAULT,
              Scenario.drawLoadPlan(simulation.createRandom(), /* rate= */ 200));
      cluster.followSplits((_, _) -> {});
      return cluster;
    }

    @Override
    public void injectFaults(SimulatedCluster cluster) {
      try {
        runSteps(cluster, new SplitSites(cluster, this::createSettings, /* hasFaults= */ false));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
