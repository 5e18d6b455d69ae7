package dev.orderpipe.consensus.state;

import dev.orderpipe.io.Clock;
import java.time.Duration;

/**
 * The time base of all timeouts, and the member's only timer. The clock stops while the polling
 * thread is late, so a pause of this process or its machine does not count as a peer's silence.
 * Only as much lateness counts as the previous tick had too.
 */
public final class ProtocolClock {
  public static final int BUSY_TICK_NS = 5_000_000;
  public static final int IDLE_TICK_NS = 50_000_000;

  private static final long BUSY_DURATION_NS = 300_000_000;
  private static final long MIN_COUNTED_LATENESS_NS = 2_000_000;
  private static final long MAX_COUNTED_LATENESS_NS = 25_000_000;

  private final int busyTickNs;
  private long monotonicNs;
  private long tickDeadlineNs;
  private long nowNs;
  private long countedLatenessNs = MIN_COUNTED_LATENESS_NS;
  private long busyUntilNs = BUSY_DURATION_NS;

  ProtocolClock(long monotonicNs, Duration busyTick) {
    busyTickNs = Math.toIntExact(busyTick.toNanos());
    this.monotonicNs = monotonicNs;
    tickDeadlineNs = monotonicNs;
  }

  public void advanceTo(long newMonotonicNs) {
    long latestNs = Math.max(tickDeadlineNs, monotonicNs) + countedLatenessNs;
    nowNs += Math.max(0, Math.min(newMonotonicNs, latestNs) - monotonicNs);
    monotonicNs = Math.max(monotonicNs, newMonotonicNs);
  }

  /** Returns the time for which this member has been running, without its pauses. */
  public long getNowNs() {
    return nowNs;
  }

  /** Returns the monotonic time of the next tick. */
  public long getTickDeadlineNs() {
    return tickDeadlineNs;
  }

  public boolean isTickDue() {
    return monotonicNs >= tickDeadlineNs;
  }

  /** Returns an upper bound of the interval until the next tick. */
  public int scheduleTick(Clock wallClock) {
    // On a saturated machine every tick is late, and timeouts must still expire.
    countedLatenessNs =
        Math.clamp(monotonicNs - tickDeadlineNs, MIN_COUNTED_LATENESS_NS, MAX_COUNTED_LATENESS_NS);
    boolean isBusy = nowNs < busyUntilNs;
    tickDeadlineNs =
        monotonicNs + (isBusy ? busyTickNs : wallClock.getAlignedDelayNs(IDLE_TICK_NS));
    return isBusy ? busyTickNs : IDLE_TICK_NS;
  }

  /** Selects the short tick interval for a while. */
  public void markBusy() {
    busyUntilNs = nowNs + BUSY_DURATION_NS;
    tickDeadlineNs = Math.min(tickDeadlineNs, monotonicNs + busyTickNs);
  }
}
