package dev.orderpipe.replica.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class RecoveryThrottleTest {
  private static final long MIB = 1 << 20;

  private RecoveryThrottle throttle = new RecoveryThrottle(TransferSettings.BETWEEN_MACHINES);
  private long nowNs;

  @Test
  void startsSlowlyAndReachesTheMaximumRate() {
    assertThat(transferForMillis(100, /* congested= */ false)).isBetween(MIB / 2, 2 * MIB);
    transferForMillis(1000, /* congested= */ false);
    assertThat(transferForMillis(1000, /* congested= */ false)).isBetween(240 * MIB, 256 * MIB);
  }

  @Test
  void aReceiverThatPollsRarelyReachesTheMaximumRate() {
    transferForMillis(2000, /* congested= */ false);
    long byteCount = 0;

    for (int cycle = 0; cycle < 100; cycle++) {
      nowNs += TimeUnit.MILLISECONDS.toNanos(10);
      for (int length = throttle.admitChunk(nowNs);
          length > 0;
          length = throttle.admitChunk(nowNs)) {
        throttle.recordChunk(length, nowNs);
        byteCount += length;
      }
    }

    assertThat(byteCount).isBetween(240 * MIB, 260 * MIB);
  }

  @Test
  void congestionPausesTheTransferAndHalvesItsRate() {
    transferForMillis(2000, /* congested= */ false);
    assertThat(transferForMillis(200, /* congested= */ true)).isZero();
    assertThat(transferForMillis(140, /* congested= */ false)).isBetween(12 * MIB, 15 * MIB);
  }

  @Test
  void onlyRecurringCongestionEndsTheFastStart() {
    transferForMillis(20, /* congested= */ true);
    transferForMillis(500, /* congested= */ false);
    assertThat(transferForMillis(100, /* congested= */ false)).isGreaterThan(24 * MIB);

    for (int i = 0; i < 2; i++) {
      transferForMillis(20, /* congested= */ true);
      transferForMillis(150, /* congested= */ false);
    }
    assertThat(transferForMillis(100, /* congested= */ false)).isLessThan(17 * MIB);
  }

  @Test
  void permanentCongestionDoesNotStarveTheTransfer() {
    assertThat(transferForMillis(1500, /* congested= */ true)).isGreaterThan(8 * MIB);
  }

  @Test
  void transferOutrunsTheIndexAtPeakLoadDespiteRecurringCongestion() {
    long requestsPerSecond = 400_000;
    long byteCount = 0;

    for (int halfSecond = 1; halfSecond <= 20; halfSecond++) {
      byteCount += transferForMillis(450, /* congested= */ true);
      byteCount += transferForMillis(50, /* congested= */ false);
      throttle.recordSequence(halfSecond * requestsPerSecond / 2, nowNs);
    }

    assertThat(byteCount / (10 * requestsPerSecond)).as("bytes per request").isBetween(40L, 100L);
  }

  @Test
  void singleMachineIgnoresCongestion() {
    throttle = new RecoveryThrottle(TransferSettings.SINGLE_MACHINE);
    assertThat(transferForMillis(100, /* congested= */ true)).isGreaterThan(24 * MIB);
  }

  private long transferForMillis(int durationMillis, boolean congested) {
    long byteCount = 0;
    for (int i = 0; i < durationMillis; i++) {
      nowNs += TimeUnit.MILLISECONDS.toNanos(1);
      if (congested) {
        throttle.recordCongestion(nowNs);
      }
      int length = throttle.admitChunk(nowNs);
      if (length > 0) {
        throttle.recordChunk(length, nowNs);
        byteCount += length;
      }
    }
    return byteCount;
  }
}
