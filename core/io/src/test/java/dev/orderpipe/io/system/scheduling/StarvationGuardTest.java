package dev.orderpipe.io.system.scheduling;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StarvationGuardTest {
  @ParameterizedTest
  @CsvSource({"1, 199, true", "20, 120, true", "50, 150, false", "1, 50, false"})
  void detectsAThreadThatMostlyWaitsForACore(long runMs, long waitMs, boolean expected) {
    assertThat(
            StarvationGuard.isStarving(MILLISECONDS.toNanos(runMs), MILLISECONDS.toNanos(waitMs)))
        .isEqualTo(expected);
  }
}
