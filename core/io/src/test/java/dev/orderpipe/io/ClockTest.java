package dev.orderpipe.io;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockTest {
  @ParameterizedTest
  @CsvSource({"700000, 100", "730000, 70", "799000, 100", "-30000, 30"})
  void alignsDelayUnlessTheNextMultipleIsImminent(long epochMicros, long expectedMs) {
    Clock clock =
        new Clock() {
          @Override
          public long getMonotonicNs() {
            return 0;
          }

          @Override
          public long getEpochMicros() {
            return epochMicros;
          }
        };

    assertThat(clock.getAlignedDelayNs(100_000_000)).isEqualTo(expectedMs * 1_000_000);
  }
}
