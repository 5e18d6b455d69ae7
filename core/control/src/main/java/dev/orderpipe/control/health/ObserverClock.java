package dev.orderpipe.control.health;

import dev.orderpipe.io.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Time that excludes long pauses of this process, so that a sequencer that was descheduled does not
 * attribute the missing reports to their senders. It starts at 0.
 */
final class ObserverClock {
  /** Exceeds the longest interval between two readings of a running sequencer. */
  private static final long MAX_STEP_NS = TimeUnit.MILLISECONDS.toNanos(120);

  private final Clock clock;
  private long lastMonotonicNs;
  private long observedNs;

  ObserverClock(Clock clock) {
    this.clock = clock;
    lastMonotonicNs = clock.getMonotonicNs();
  }

  long readNs() {
    long monotonicNs = clock.getMonotonicNs();
    observedNs += Math.min(monotonicNs - lastMonotonicNs, MAX_STEP_NS);
    lastMonotonicNs = monotonicNs;
    return observedNs;
  }
}
