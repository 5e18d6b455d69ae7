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

  /** Returns the number of requests whose send time is at most {@code timeNs}. */
  public long countDueRequests(long timeNs) {
    long count = timeNs < 0 ? 0 : estimateDueCount(timeNs);
    while (count > 0 && getSendTimeNs(count - 1) > timeNs) {
      count--;
    }
    while (count < requestCount && getSendTimeNs(count) <= timeNs) {
      count++;
    }
    return count;
  }

  /** Inverts {@link #getSendTimeNs}, apart from its jitter and rounding. */
  private long estimateDueCount(long timeNs) {
    long period = timeNs / periodNs;
    double offset = (double) (timeNs - period * periodNs) / periodNs;
    double burstStart = getShareBeforeBurst(period) * baseInterval;
    double timeInBurst = Math.clamp(offset - burstStart, 0, burstShare * burstInterval);
    double periods = period + timeInBurst / burstInterval + (offset - timeInBurst) / baseInterval;
    long count = 0;
    for (Phase phase : phases) {
      if (periods < phase.seconds() * periodsPerSecond) {
        return count + (long) (periods * phase.rate() / periodsPerSecond);
      }
      periods -= phase.seconds() * periodsPerSecond;
      count += phase.getRequestCount();
    }
    return count;
  }

  private double getShareBeforeBurst(long period) {
    return burstOffsets.getFraction(period) * maxShareBeforeBurst;
  }

  /** Returns the time by which {@code sentShare} of the requests of {@code period} are due. */
  private long getTimeNs(long period, double sentShare) {
    double shareInBurst = Math.clamp(sentShare - getShareBeforeBurst(period), 0, burstShare);
    double offset = shareInBurst * burstInterval + (sentShare - shareInBurst) * baseInterval;
    return period * periodNs + (long) (offset * periodNs);
  }
}
