package dev.orderpipe.io.system.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IdleSpinnerTest {
  private boolean allowsSpinning = true;
  private final IdleSpinner spinner = new IdleSpinner(1000, () -> allowsSpinning);

  @Test
  void blocksWhileSpinningIsSuspended() {
    recordWaits(20, 100);
    allowsSpinning = false;

    assertThat(spinner.trySpin(0)).isFalse();
  }

  @Test
  void spinsUpToItsLimitAfterManyShortWaits() {
    assertThat(spinner.trySpin(0)).isFalse();
    recordWaits(20, 100);
    assertThat(spinner.trySpin(999)).isTrue();
    assertThat(spinner.trySpin(1000)).isFalse();
  }

  @Test
  void blocksBetweenBurstsOfHeartbeats() {
    recordWaits(100, 100);
    for (int i = 0; i < 5; i++) {
      recordWaits(1, 50_000);
      recordWaits(3, 100);
    }
    assertThat(spinner.trySpin(0)).isFalse();
  }

  private void recordWaits(int count, long durationNs) {
    for (int i = 0; i < count; i++) {
      spinner.beginWait(0);
      spinner.endWait(durationNs);
    }
  }
}
