package dev.orderpipe.cli.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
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
        () -> budgets.length,
        partition -> new FirmBudgets.Usage(budgets[partition], exposures[partition]),
        (partition, budget) -> {
          boolean isRaise = budgets[partition] >= 0 && budget > budgets[partition];
          budgets[partition] = budget;
          assertThat(isRaise && Arrays.stream(budgets).sum() > limit).isFalse();
        });

    assertThat(budgets).containsExactly(parseNumbers(expected));
  }

  @Test
  void includesAChildThatForksBeforeItsParentsNewBudget() {
    List<Long> budgets = new ArrayList<>(List.of(100L));

    FirmBudgets.divideLimit(
        40,
        budgets::size,
        partition -> new FirmBudgets.Usage(budgets.get(partition), 0),
        (partition, budget) -> {
          if (budgets.size() == 1) {
            budgets.add(50L);
          }
          budgets.set(partition, budget);
        });

    assertThat(budgets).containsExactly(20L, 20L);
  }

  private static long[] parseNumbers(String text) {
    return Arrays.stream(text.split(" ")).mapToLong(Long::parseLong).toArray();
  }
}
