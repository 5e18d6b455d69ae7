package dev.orderpipe.io;

import static dev.orderpipe.io.RateMonitor.HOLD_NS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RateMonitorTest {
  private static final long SECOND_NS = 1_000_000_000;

  private static final long MIN_HIGH_RATE = 700_000;

  private final RateMonitor monitor = new RateMonitor(MIN_HIGH_RATE);
  private long sequence;
  private long nowNs;

  @Test
  void reportsAHighRateUntilItHasBeenLowForThePromotionTime() {
    assertThat(advance(SECOND_NS, 100 * MIN_HIGH_RATE)).as("the first sample").isFalse();
    assertThat(advance(SECOND_NS, MIN_HIGH_RATE - 1)).isFalse();
    assertThat(advance(SECOND_NS / 100, MIN_HIGH_RATE / 10)).as("a short burst").isFalse();
    assertThat(advance(SECOND_NS, MIN_HIGH_RATE)).isTrue();
    assertThat(advance(HOLD_NS - 1, 0)).isTrue();
    assertThat(advance(1, 0)).isFalse();
  }

  private boolean advance(long elapsedNs, long requestCount) {
    nowNs += elapsedNs;
    sequence += requestCount;
    return monitor.pollHighRate(sequence, nowNs);
  }
}
