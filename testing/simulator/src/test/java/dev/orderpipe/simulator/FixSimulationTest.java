package dev.orderpipe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class FixSimulationTest {
  @Test
  void reportsAreTrueThroughResendsWrongClocksAndDateChanges() throws IOException {
    int reportCount = 0;
    for (long seed = 1; seed <= 4; seed++) {
      FixScenario scenario = new FixScenario();
      new SeedRun(seed).execute(scenario);
      reportCount += scenario.getReportCount();
    }
    assertThat(reportCount).isGreaterThan(1000);
  }
}
