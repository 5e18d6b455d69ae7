package dev.orderpipe.io.system;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcessorsTest {
  @ParameterizedTest
  @CsvSource({
    "32, false, 13, true",
    "8, true, 13, true",
    "8, false, 13, false",
    "8, true, 25, false",
    "2, true, 1, false"
  })
  void spinsOnlyWhereOtherThreadsKeepRunning(
      int count, boolean allowsSharedSpinning, int threadCount, boolean expected) {
    assertThat(new Processors(count, allowsSharedSpinning).canSpin(threadCount))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "5.19.0-generic, false",
    "6.8.0, false",
    "6.19, true",
    "7.0.1-rc2, true",
    "unknown, false"
  })
  void comparesKernelVersionsNumerically(String version, boolean expected) {
    assertThat(Processors.yieldsTimeSlice(version)).isEqualTo(expected);
  }
}
