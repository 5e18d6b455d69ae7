package dev.orderpipe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class UpgradeSimulationTest {
  @ParameterizedTest
  @EnumSource
  void upgradesUnderLoadWithARollback(UpgradeScenario.Fault fault) throws IOException {
    assertThat(new SeedRun(1).execute(new UpgradeScenario(fault)))
        .containsEntry("simulator_exits_on_unsupported_version_total", 2L);
  }
}
