package dev.orderpipe.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.workload.generator.Phase;
import dev.orderpipe.workload.generator.Traffic;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadPlanTest {
  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          rate,    seconds, heapGib, expectedWindow
          400000,  60,      64,      24000000
          400000,  300,     64,      8000000
          3000000, 60,      64,      180000000
          3000000, 60,      2,       33554432
          3000000, 300,     64,      60000000
          """)
  void historyHoldsALongRunOnlyIfItIsFastAndFitsTheHeap(
      int rate, int seconds, long heapGib, int expectedWindow) {
    LoadPlan plan = LoadPlan.of(1, Traffic.STANDARD, 0, new Phase(rate, seconds));

    assertThat(plan.selectHistoryWindow(heapGib << 30)).isEqualTo(expectedWindow);
  }
}
