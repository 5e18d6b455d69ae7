package dev.orderpipe.io;

import java.util.Locale;

/**
 * The longest delay with one cause that a polling thread had within one second.
 *
 * @param endMicros the wall-clock time at which that delay ended
 * @param count the number of delays with this cause in that second
 */
public record LongCycle(long endMicros, Cause cause, int durationMicros, int count) {
  /** What took the largest part of a delay. */
  public enum Cause {
    /** The thread ran, for example on a burst of requests. */
    COMPUTATION,
    /** The thread ran while methods were being compiled, so probably in unoptimized code. */
    COMPILER,
    /** A pause of the garbage collector. */
    COLLECTOR,
    PAGE_FAULTS,
    /** A log write, or a read on the polling thread. */
    DISK,
    /** The thread was runnable, but other threads had the cores. */
    RUN_QUEUE,
    /** The thread slept on a lock or at a safepoint, or the process was stopped. */
    BLOCKED,
    /** The thread had a core but got no time on it: the hypervisor or an interrupt took that. */
    STEAL;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
