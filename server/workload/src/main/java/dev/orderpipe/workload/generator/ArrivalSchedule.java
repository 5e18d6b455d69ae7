package dev.orderpipe.workload.generator;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The intended send time of each request, as a non-decreasing function of its number. It does not
 * depend on any answer, which makes the load open loop. Immutable.
 */
public final class ArrivalSchedule {
  private final Phase[] phases;
  private final long requestCount;
  private final SeededHash jitter;
  private final SeededHash burstOffsets;
  private final long periodNs;
  private final int periodsPerSecond;

  /** The fraction of a period's requests that belong to its burst. */
  private final double burstShare;

  private final double maxShareBeforeBurst;

  // Intervals between two requests, relative to the mean interval.
  private final double burstInterval;
  private final double baseInterval;

  public ArrivalSchedule(long seed, List<Phase> phases, Bursts bursts) {
    this.phases = phases.toArray(Phase[]::new);
    requestCount = phases.stream().mapToLong(Phase::getRequestCount).sum();
    jitter = new SeededHash(seed);
    burstOffsets = new SeededHash(~seed);
    periodNs = TimeUnit.MILLISECONDS.toNanos(bursts.periodMs());
    periodsPerSecond = 1000 / bursts.periodMs();
    double burstDuration = (double) bursts.durationMs() / bursts.periodMs();
    burstShare = burstDuration * bursts.rateFactor();
    maxShareBeforeBurst = bursts.aligned() ? 0 : 1 - burstShare;
    burstInterval = 1.0 / bursts.rateFactor();
    baseInterval = (1 - burstDuration) / (1 - burstShare);
  }

  public long getRequestCount() {
    return requestCount;
  }

  /** Returns the time since the start of the run. Numbers count from 0. */
  public long getSendTimeNs(long number) {
    long index = number;
    long firstPeriod = 0;
    for (Phase phase : phases) {
      if (index < phase.getRequestCount()) {
        double periods = (index + jitter.getFraction(number)) * periodsPerSecond / phase.rate();
        long wholePeriods = (long) periods;
        return getTimeNs(firstPeriod + wholePeriods, periods - wholePeriods);
      }
      index -= phase.getRequestCount();
      firstPeriod += (long) phase.seconds() * periodsPerSecond;
    }
    throw new IllegalArgumentException(
        "number=" + number + " must be below requestCount=" + requestCount);
  }

  /** Returns the time by which {@code sentShare} of the requests of {@code period} are due. */
  private long getTimeNs(long period, double sentShare) {
    double shareBeforeBurst = burstOffsets.getFraction(period) * maxShareBeforeBurst;
    double shareInBurst = Math.clamp(sentShare - shareBeforeBurst, 0, burstShare);
    double offset = shareInBurst * burstInterval + (sentShare - shareInBurst) * baseInterval;
    return period * periodNs + (long) (offset * periodNs);
  }
}
