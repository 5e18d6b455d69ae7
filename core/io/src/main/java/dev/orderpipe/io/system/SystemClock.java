package dev.orderpipe.io.system;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.system.linux.Linux;
import java.time.Instant;

/** The operating system's clocks. All instances in a process share one monotonic origin. */
public final class SystemClock implements Clock {
  private static final long ORIGIN_NS = System.nanoTime();

  /** Shifts the wall clock, so that a test of real processes can reach a later date. */
  private static final long OFFSET_SECONDS = Long.getLong("orderpipe.clockOffsetSeconds", 0);

  @Override
  public long getMonotonicNs() {
    return System.nanoTime() - ORIGIN_NS;
  }

  @Override
  public long getMonotonicOriginNs() {
    return Linux.isAvailable() ? UptimeClock.readUptimeNs() - getMonotonicNs() : ORIGIN_NS;
  }

  @Override
  public long getEpochMillis() {
    return System.currentTimeMillis() + OFFSET_SECONDS * 1000;
  }

  @Override
  public long getEpochMicros() {
    Instant now = Instant.now();
    return (now.getEpochSecond() + OFFSET_SECONDS) * 1_000_000 + now.getNano() / 1000;
  }
}
