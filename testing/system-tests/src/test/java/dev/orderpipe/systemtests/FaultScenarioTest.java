package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.chaos.ChaosScenario;
import dev.orderpipe.chaos.ChaosSettings;
import dev.orderpipe.chaos.ScenarioResult;
import dev.orderpipe.chaos.ScenarioRunner;
import dev.orderpipe.supervisor.process.TemporaryCluster;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Runs every fault scenario at a rate that two cores sustain. The scenarios check the promises. */
class FaultScenarioTest {
  private static final ChaosSettings SETTINGS = new ChaosSettings(4000, 0, Duration.ofMillis(300));
  private static final int ACCOUNT_COUNT = 1000;
  private static final int GATEWAY_COUNT = 4;

  /** Shared, because starting a cluster takes longer than most scenarios. */
  private static ScenarioRunner runner;

  @AfterAll
  static void stopCluster() {
    if (runner != null) {
      runner.close();
      runner = null;
    }
  }

  @ParameterizedTest
  @FieldSource("dev.orderpipe.chaos.Scenarios#ALL")
  void keepsEveryPromise(ChaosScenario scenario) throws IOException {
    if (runner == null) {
      runner =
          new ScenarioRunner(
              TemporaryCluster.createConfig(1).withCounts(ACCOUNT_COUNT, GATEWAY_COUNT), SETTINGS);
    }
    try {
      ScenarioResult result =
          runner.runScenario(scenario, Integer.toUnsignedLong(scenario.getName().hashCode()));
      System.out.println(result.formatKeyValues());
      assertThat(result.load().check().answers().getDecidedCount()).isPositive();
      assertThat(result.load().check().uncheckedCount()).isZero();
    } catch (IOException | RuntimeException e) {
      stopCluster();
      throw e;
    }
  }
}
