package dev.orderpipe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.node.NodeSettings;
import dev.orderpipe.protocol.Role;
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
            new DirectedScenario(ClusterSpec.createDefault()) {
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
                restartNodes(
                    child.stream().filter(target -> target.id().role() == Role.ORDER).toList());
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
    ClusterSpec spec = ClusterSpec.createDefault();
    NodeSettings defaults = spec.settingsByPartition().getFirst();
    NodeSettings frequent =
        new NodeSettings(
            defaults.log(),
            defaults.sequencer().withCheckpointInterval(Duration.ofMillis(50)),
            defaults.replica(),
            defaults.storage(),
            defaults.profile());
    new SeedRun(1)
        .execute(
            new DirectedScenario(new ClusterSpec(spec.config(), List.of(frequent))) {
              @Override
              void runSteps(SimulatedCluster cluster, SplitSites sites) throws IOException {
                sites.startStandby();
                sites.runFor(Duration.ofSeconds(5));
                sites.switchOver();
                sites.switchOver();
              }
            });
  }

  private static void restartNodes(List<Target> targets) {
    targets.forEach(target -> target.powerLoss().run());
    targets.forEach(target -> target.start().run());
  }

  /** The run's final checks fail unless every partition decides after the steps. */
  private abstract static class DirectedScenario implements Scenario {
    private final ClusterSpec spec;

    DirectedScenario(ClusterSpec spec) {
      this.spec = spec;
    }

    abstract void runSteps(SimulatedCluster cluster, SplitSites sites) throws IOException;

    @Override
    public SimulatedCluster createCluster(Simulation simulation) throws IOException {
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
        runSteps(
            cluster,
            new SplitSites(
                cluster,
                (config, partition) ->
                    ClusterSpec.createDefault(config).settingsByPartition().get(partition),
                /* hasFaults= */ false));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
