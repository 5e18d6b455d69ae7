package dev.orderpipe.chaos.fault;

import dev.orderpipe.io.Clock;
import java.util.concurrent.TimeUnit;

/** A clock whose wall time is wrong as {@link FaultSwitches} directs. */
record FaultyClock(Clock delegate, FaultSwitches switches) implements Clock {
  @Override
  public long getMonotonicNs() {
    return delegate.getMonotonicNs();
  }

  @Override
  public long getMonotonicOriginNs() {
    return delegate.getMonotonicOriginNs();
  }

  @Override
  public long getEpochMicros() {
    return delegate.getEpochMicros()
        + TimeUnit.NANOSECONDS.toMicros(switches.getTimingNs(FaultSwitches.Timing.CLOCK_ERROR));
  }
}
