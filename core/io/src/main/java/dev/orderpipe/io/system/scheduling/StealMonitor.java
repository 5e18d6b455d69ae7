package dev.orderpipe.io.system.scheduling;

import dev.orderpipe.io.system.linux.CounterFile;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Suspends spinning when the hypervisor withholds CPU time. A virtual machine that keeps all its
 * cores busy can exhaust a quota, and is then stopped for the rest of each accounting period. See
 * journal/own-core.md.
 */
public final class StealMonitor implements AutoCloseable {
  static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);
  static final long SUSPENSION_NS = TimeUnit.MINUTES.toNanos(10);

  private static final int MIN_STEAL_PERCENT = 2;

  /** A single pause of the machine can fall into two samples. */
  private static final int MIN_CONSECUTIVE_SAMPLES = 3;

  /** The earlier columns of {@code /proc/stat} are the rest of the processors' time. */
  private static final int STEAL_COLUMN = 7;

  private final long[] ticks = new long[STEAL_COLUMN + 1];
  private final CounterFile statistics;
  private final AtomicLong suspendedGauge;
  private long previousTotalTicks;
  private long previousStealTicks;
  private int highStealSampleCount;
  private long nextSampleNs;
  private long suspensionEndNs;

  public StealMonitor(Path statisticsFile, AtomicLong suspendedGauge) {
    statistics = new CounterFile(statisticsFile);
    this.suspendedGauge = suspendedGauge;
  }

  public boolean allowsSpinning(long nowNs) {
    if (nowNs >= nextSampleNs) {
      nextSampleNs = nowNs + SAMPLE_INTERVAL_NS;
      highStealSampleCount = sampleSteal() ? highStealSampleCount + 1 : 0;
      if (highStealSampleCount >= MIN_CONSECUTIVE_SAMPLES) {
        suspensionEndNs = nowNs + SUSPENSION_NS;
      }
      suspendedGauge.set(nowNs < suspensionEndNs ? 1 : 0);
    }
    return nowNs >= suspensionEndNs;
  }

  @Override
  public void close() {
    statistics.close();
  }

  /** Returns whether the steal time since the previous call is high. */
  private boolean sampleSteal() {
    statistics.readCounters(ticks);
    long totalTicks = 0;
    for (long count : ticks) {
      totalTicks += count;
    }
    boolean isHigh =
        100 * (ticks[STEAL_COLUMN] - previousStealTicks)
            > MIN_STEAL_PERCENT * (totalTicks - previousTotalTicks);
    previousTotalTicks = totalTicks;
    previousStealTicks = ticks[STEAL_COLUMN];
    return isHigh;
  }
}
