package dev.orderpipe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SwitchoverSimulationTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void switchesOverInBothDirectionsUnderLoad(boolean hasFaults) throws IOException {
    assertThat(
            new SeedRun(1)
                .execute(new SwitchoverScenario(hasFaults))
                .get("simulator_switchovers_total"))
        .isGreaterThanOrEqualTo(2);
  }
}
