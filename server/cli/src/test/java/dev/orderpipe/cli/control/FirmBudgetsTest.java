package dev.orderpipe.cli.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FirmBudgetsTest {
  @ParameterizedTest
  @CsvSource({
    "-1 -1 -1, 0 0 0,   100, 34 33 33",
    "-1 -1,    95 5,    150, 120 30",
    "20 80,    20 0,    100, 60 40",
    "50 50,    45 15,   40,  30 10",
    "50 50,    0 0,     0,   0 0"
  })
  void lowersBeforeItRaises(String initial, String exposureText, long limit, String expected) {
    long[] budgets = parseNumbers(initial);
    long[] exposures = parseNumbers(exposureText);

    FirmBudgets.divideLimit(
        limit,
        budgets.length,
        partition -> new FirmBudgets.Usage(budgets[partition], exposures[partition]),
        (partition, budget) -> {
          boolean isRaise = budgets[partition] >= 0 && budget > budgets[partition];
          budgets[partition] = budget;
          assertThat(isRaise && Arrays.stream(budgets).sum() > limit).isFalse();
        });

    assertThat(budgets).containsExactly(parseNumbers(expected));
  }

  private static long[] parseNumbers(String text) {
    return Arrays.stream(text.split(" ")).mapToLong(Long::parseLong).toArray();
  }
}
