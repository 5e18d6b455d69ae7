package dev.orderpipe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SplitSimulationTest {
  @ParameterizedTest
  @CsvSource({"1,false,false", "2,false,true", "3,true,false", "4,true,false", "5,true,true"})
  void splitsUnderCheckedLoad(long seed, boolean hasFaults, boolean hasStandby) throws IOException {
    assertThat(
            new SeedRun(seed)
                .execute(new SplitScenario(hasFaults, hasStandby))
                .get("simulator_splits_total"))
        .isPositive();
  }
}
