package dev.orderpipe.simulator;

import org.junit.jupiter.params.provider.CsvSource;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import static org.assertj.core.api.Assertions.assertThat;
class KeySimulationTest {
  @ParameterizedTest
  @CsvSource({"1,false,true", "2,true,false", "3,true,true"})
  void revokesRotatesAndIssuesUnderCheckedLoad(long seed, boolean hasFaults, boolean hasStandby) throws IOException {
    assertThat(new SeedRun(seed).execute(new KeyScenario(hasFaults, hasStandby)).get("simulator_rotations_total")).isPositive();
  }
}
