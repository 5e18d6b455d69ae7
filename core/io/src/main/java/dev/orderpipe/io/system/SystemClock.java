package dev.orderpipe.io.system;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.system.linux.Linux;
import java.time.Instant;

/** The operating system's clocks. All instances in a process share one monotonic origin. */
public final class SystemClock implements Clock {
  private static final long ORIGIN_NS = System.nanoTime();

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
    return System.currentTimeMillis();
  }

  @Override
  public long getEpochMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
  }
}
