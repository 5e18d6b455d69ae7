package dev.orderpipe.io;

/** The time source of one process. Thread-safe. */
public interface Clock {
  /** Returns non-negative monotonic time, comparable only within this process. */
  long getMonotonicNs();

  /**
   * Returns the time since the machine's boot minus {@link #getMonotonicNs}. A suspension of the
   * machine adds to it.
   */
  default long getMonotonicOriginNs() {
    return 0;
  }

  /** Returns wall-clock time since the Unix epoch. It may jump, so safety never depends on it. */
  long getEpochMicros();

  /** Like {@link #getEpochMicros}, but never allocates, so every duty cycle may call it. */
  default long getEpochMillis() {
    return getEpochMicros() / 1000;
  }

  /**
   * Returns the time until the wall clock's next multiple of {@code intervalNs}, or one interval if
   * that multiple is imminent. Heartbeats that use it arrive together, and so share a wake-up.
   */
  default long getAlignedDelayNs(long intervalNs) {
    long delayNs = intervalNs - Math.floorMod(getEpochMicros() * 1000, intervalNs);
    return delayNs < intervalNs / 16 ? intervalNs : delayNs;
  }
}
