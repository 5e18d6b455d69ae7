package dev.orderpipe.io;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Detects that a process has not run for a while, and so may have resumed from a memory snapshot. A
 * virtual machine's monotonic clock omits that time, so a forward step of the wall clock counts
 * too.
 */
public final class PauseDetector {
  private final Clock clock;
  private final long thresholdNs;
  private boolean polled;
  private long monotonicNs;
  private long epochMillis;

  public PauseDetector(Clock clock, Duration threshold) {
    this.clock = clock;
    thresholdNs = threshold.toNanos();
  }

  /** Returns whether either clock has advanced by more than the threshold since the last call. */
  public boolean pollPause() {
    long newMonotonicNs = clock.getMonotonicNs();
    long newEpochMillis = clock.getEpochMillis();
    long elapsedNs =
        Math.max(
            newMonotonicNs - monotonicNs,
            TimeUnit.MILLISECONDS.toNanos(newEpochMillis - epochMillis));
    boolean paused = polled && elapsedNs > thresholdNs;
    polled = true;
    monotonicNs = newMonotonicNs;
    epochMillis = newEpochMillis;
    return paused;
  }
}
