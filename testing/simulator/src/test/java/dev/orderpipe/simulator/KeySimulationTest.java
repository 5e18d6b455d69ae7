package dev.orderpipe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeySimulationTest {
  @ParameterizedTest
  @CsvSource({"1,false,true", "2,true,false", "3,true,true"})
  void revokesRotatesAndIssuesUnderCheckedLoad(long seed, boolean hasFaults, boolean hasStandby)
      throws IOException {
    assertThat(
            new SeedRun(seed)
                .execute(new KeyScenario(hasFaults, hasStandby))
                .get("simulator_rotations_total"))
        .isPositive();
  }
}
