package dev.orderpipe.sequencer.site;

import java.util.concurrent.TimeUnit;

/**
 * Estimates for how long the primary has had the oldest record that the standby lacks. The log's
 * timestamps overestimate that after an idle period, and the time since the standby last had
 * everything overestimates it under load, so the result is the lower of the two.
 */
final class LagMeter {
  private static final long UNKNOWN = Long.MIN_VALUE;
  private static final long PEAK_PERIOD_NS = TimeUnit.SECONDS.toNanos(1);

  private final long startNs;
  private long periodEndNs;
  private long periodPeakMillis;
  private long previousPeakMillis;
  private long caughtUpNs = UNKNOWN;
  private long standbyTimestampMicros = UNKNOWN;

  LagMeter(long nowNs) {
    startNs = nowNs;
  }

  /** Records that the standby has everything that the primary had at {@code timeNs}. */
  void recordCaughtUp(long timeNs) {
    caughtUpNs = Math.max(caughtUpNs, timeNs);
  }

  /** Sets the timestamp of the standby's last record. */
  void setStandbyTimestamp(long timestampMicros) {
    standbyTimestampMicros = timestampMicros;
  }

  /** Returns the highest {@code lagMillis} of this period and the previous one. */
  long updatePeak(long lagMillis, long nowNs) {
    if (nowNs >= periodEndNs) {
      periodEndNs = nowNs + PEAK_PERIOD_NS;
      previousPeakMillis = periodPeakMillis;
      periodPeakMillis = 0;
    }
    periodPeakMillis = Math.max(periodPeakMillis, lagMillis);
    return Math.max(periodPeakMillis, previousPeakMillis);
  }

  long computeLagMillis(long primaryClockMicros, long nowNs) {
    if (standbyTimestampMicros == UNKNOWN) {
      return computeAgeMillis(Math.max(startNs, caughtUpNs), nowNs);
    }
    long lagMillis = TimeUnit.MICROSECONDS.toMillis(primaryClockMicros - standbyTimestampMicros);
    long sinceCaughtUpMillis =
        caughtUpNs == UNKNOWN ? Long.MAX_VALUE : computeAgeMillis(caughtUpNs, nowNs);
    // A negative lag shows that the primary's clock was set back.
    return lagMillis < 0 && caughtUpNs != UNKNOWN
        ? sinceCaughtUpMillis
        : Math.clamp(lagMillis, 0, sinceCaughtUpMillis);
  }

  /** {@code nowNs} is the start of the cycle, so a message of that cycle can be newer. */
  private static long computeAgeMillis(long timeNs, long nowNs) {
    return TimeUnit.NANOSECONDS.toMillis(Math.max(0, nowNs - timeNs));
  }
}
