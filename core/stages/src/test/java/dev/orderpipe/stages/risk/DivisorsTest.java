package dev.orderpipe.stages.risk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DivisorsTest {
  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          number,              divisorCount
          1,                   1
          41250000,            160
          # The square and the cube of 65,537, the first prime beyond trial division.
          4295098369,          3
          281487861809153,     4
          # 2,147,483,647 times 4,294,967,291, and the largest prime.
          9223372021822390277, 4
          9223372036854775783, 2
          9223372036854775807, 96
          9200527969062830400, 161280
          """)
  void visitsEachDivisorOnce(long number, int divisorCount) {
    Set<Long> visited = new HashSet<>();

    boolean hasWrongDivisor =
        new Divisors().anyMatch(number, divisor -> number % divisor != 0 || !visited.add(divisor));

    assertThat(hasWrongDivisor).isFalse();
    assertThat(visited).hasSize(divisorCount);
  }
}
