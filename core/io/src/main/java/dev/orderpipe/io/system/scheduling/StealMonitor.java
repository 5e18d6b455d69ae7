package dev.orderpipe.io.system.scheduling;

import dev.orderpipe.io.system.linux.CounterFile;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Suspends spinning while the hypervisor withholds CPU time. A contended host preempts a virtual
 * processor that never halts for whole time slices, and one with a quota stops the machine for the
 * rest of each accounting period. See journal/own-core.md.
 */
public final class StealMonitor implements AutoCloseable {
  static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);
  static final long MIN_SUSPENSION_NS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_SUSPENSION_NS = TimeUnit.MINUTES.toNanos(10);

  /** Applies if the steal returns after less time than the previous suspension took. */
  static final int SUSPENSION_GROWTH_FACTOR = 4;

  /** Of the time that the processors were not idle. */
  private static final int MIN_STEAL_PERCENT = 3;

  /** A tenth of a processor, in the unit of {@code /proc/stat}. */
  private static final long MIN_STEAL_TICKS_PER_SECOND = 10;

  /** A single pause of the machine can fall into two samples. */
  private static final int MIN_CONSECUTIVE_SAMPLES = 3;

  // The columns of /proc/stat. Those through the last one add up to the processors' time.
  private static final int IDLE_COLUMN = 3;
  private static final int IO_WAIT_COLUMN = 4;
  private static final int STEAL_COLUMN = 7;

  private final long[] ticks = new long[STEAL_COLUMN + 1];
  private final CounterFile statistics;
  private final AtomicLong suspendedGauge;
  private long previousBusyTicks;
  private long previousStealTicks;
  private int highStealSampleCount;
  private long lastSampleNs;
  private long suspensionNs;
  private long suspensionEndNs;
  private volatile boolean isSuspended;

  public StealMonitor(Path statisticsFile, AtomicLong suspendedGauge) {
    statistics = new CounterFile(statisticsFile);
    this.suspendedGauge = suspendedGauge;
  }

  /** Thread-safe. */
  public boolean allowsSpinning() {
    return !isSuspended;
  }

  public void sampleIfDue(long nowNs) {
    if (nowNs - lastSampleNs < SAMPLE_INTERVAL_NS) {
      return;
    }
    highStealSampleCount = sampleSteal(nowNs - lastSampleNs) ? highStealSampleCount + 1 : 0;
    lastSampleNs = nowNs;
    if (highStealSampleCount >= MIN_CONSECUTIVE_SAMPLES) {
      if (!isSuspended) {
        suspensionNs =
            nowNs - suspensionEndNs < suspensionNs
                ? Math.min(SUSPENSION_GROWTH_FACTOR * suspensionNs, MAX_SUSPENSION_NS)
                : MIN_SUSPENSION_NS;
      }
      suspensionEndNs = nowNs + suspensionNs;
    }
    isSuspended = nowNs < suspensionEndNs;
    suspendedGauge.set(isSuspended ? 1 : 0);
  }

  @Override
  public void close() {
    statistics.close();
  }

  /** Returns whether the steal time since the previous call is high. */
  private boolean sampleSteal(long elapsedNs) {
    statistics.readCounters(ticks);
    long busyTicks = -ticks[IDLE_COLUMN] - ticks[IO_WAIT_COLUMN];
    for (long count : ticks) {
      busyTicks += count;
    }
    long stealTicks = ticks[STEAL_COLUMN] - previousStealTicks;
    boolean isHigh =
        100 * stealTicks > MIN_STEAL_PERCENT * (busyTicks - previousBusyTicks)
            && 1000 * stealTicks
                >= MIN_STEAL_TICKS_PER_SECOND * TimeUnit.NANOSECONDS.toMillis(elapsedNs);
    previousBusyTicks = busyTicks;
    previousStealTicks = ticks[STEAL_COLUMN];
    return isHigh;
  }
}
