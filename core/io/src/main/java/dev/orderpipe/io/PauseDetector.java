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
  private long epochMicros;

  public PauseDetector(Clock clock, Duration threshold) {
    this.clock = clock;
    thresholdNs = threshold.toNanos();
  }

  /** Returns whether either clock has advanced by more than the threshold since the last call. */
  public boolean pollPause() {
    long newMonotonicNs = clock.getMonotonicNs();
    long newEpochMicros = clock.getEpochMicros();
    long elapsedNs =
        Math.max(
            newMonotonicNs - monotonicNs,
            TimeUnit.MICROSECONDS.toNanos(newEpochMicros - epochMicros));
    boolean paused = polled && elapsedNs > thresholdNs;
    polled = true;
    monotonicNs = newMonotonicNs;
    epochMicros = newEpochMicros;
    return paused;
  }
}
