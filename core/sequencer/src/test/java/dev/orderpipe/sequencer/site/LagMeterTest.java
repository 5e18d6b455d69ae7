package dev.orderpipe.sequencer.site;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LagMeterTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final LagMeter meter = new LagMeter(/* nowNs= */ 0);

  @Test
  void underLoadTheLagIsTheAgeOfTheStandbysLastRecord() {
    meter.recordCaughtUp(0);
    meter.setStandbyTimestamp((HOUR_MILLIS - 200) * 1000);

    assertThat(computeLagMillis(HOUR_MILLIS, HOUR_MILLIS)).isEqualTo(200);
  }

  @Test
  void anIdlePeriodDoesNotCount() {
    meter.setStandbyTimestamp(0);
    meter.recordCaughtUp((HOUR_MILLIS - 50) * 1_000_000);

    assertThat(computeLagMillis(HOUR_MILLIS, HOUR_MILLIS)).isEqualTo(50);
  }

  @Test
  void aSilentStandbyLagsSinceTheStart() {
    assertThat(computeLagMillis(HOUR_MILLIS, 7000)).isEqualTo(7000);
  }

  @Test
  void aClockThatIsSetBackDoesNotHideTheLag() {
    meter.recordCaughtUp(0);
    meter.setStandbyTimestamp(HOUR_MILLIS * 1000);

    assertThat(computeLagMillis(/* clockMillis= */ 0, 3000)).isEqualTo(3000);
  }

  @Test
  void aStatusMayBeNewerThanTheStartOfTheCycle() {
    meter.recordCaughtUp(9_000_000);
    meter.setStandbyTimestamp(0);

    assertThat(computeLagMillis(HOUR_MILLIS, /* nowMillis= */ 2)).isZero();
  }

  private long computeLagMillis(long clockMillis, long nowMillis) {
    return meter.computeLagMillis(clockMillis * 1000, nowMillis * 1_000_000);
  }
}
