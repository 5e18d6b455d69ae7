package dev.orderpipe.simulatedio;

import dev.orderpipe.io.Clock;
import java.time.Duration;
import java.time.Instant;

/** A process's view of the simulated time, with its own origin, rate and wall-clock offset. */
final class SimulatedClock implements Clock {
  private static final long START_EPOCH_MICROS =
      Instant.parse("2030-01-07T09:00:00Z").toEpochMilli() * 1000;
  private static final long MAX_DELAY_NS = Duration.ofDays(1).toNanos();

  private final Scheduler scheduler;
  private long baseSimulatedNs;
  private long baseMonotonicNs;
  private double rate = 1;
  private long wallClockOffsetNs;

  SimulatedClock(Scheduler scheduler, long originNs) {
    this.scheduler = scheduler;
    baseSimulatedNs = scheduler.getNowNs();
    baseMonotonicNs = originNs;
  }

  @Override
  public long getMonotonicNs() {
    return baseMonotonicNs + (long) ((scheduler.getNowNs() - baseSimulatedNs) * rate);
  }

  @Override
  public long getEpochMicros() {
    return START_EPOCH_MICROS
        + (scheduler.getNowNs() + scheduler.getWallClockOffsetNs() + wallClockOffsetNs) / 1000;
  }

  void setSkew(Duration wallClockOffset, double rate) {
    baseMonotonicNs = getMonotonicNs();
    baseSimulatedNs = scheduler.getNowNs();
    wallClockOffsetNs = wallClockOffset.toNanos();
    this.rate = rate;
  }

  /** Returns the simulated time until {@code deadlineNs} on this clock, capped at about a day. */
  long getDelayUntilNs(long deadlineNs) {
    long nowNs = getMonotonicNs();
    return deadlineNs <= nowNs ? 0 : (long) (Math.min(deadlineNs - nowNs, MAX_DELAY_NS) / rate) + 1;
  }
}
