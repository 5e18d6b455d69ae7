package dev.orderpipe.client;

import java.util.concurrent.TimeUnit;

/**
 * Expires when the gateway should ask the standby reply replica for its copy: under load that
 * replica withholds it, and one of the other two has not confirmed the oldest request in time.
 */
final class HedgeTimer {
  private static final long MIN_DELAY_NS = TimeUnit.MICROSECONDS.toNanos(300);
  private static final int DELAYS_PER_ROUND_TRIP = 4;
  private static final long NONE = -1;

  /** One bit for each reply replica whose latest message said that copies may be withheld. */
  private int withholdingSlots;

  private long awaitedNumber = NONE;
  private long deadlineNs = Long.MAX_VALUE;

  void setWithholding(int slot, boolean withholding) {
    withholdingSlots =
        withholding ? withholdingSlots | (1 << slot) : withholdingSlots & ~(1 << slot);
  }

  /** Starts the timer, at most once for each {@code requestNumber}. */
  void start(long requestNumber, long roundTripNs, long nowNs) {
    if (withholdingSlots != 0 && requestNumber != awaitedNumber) {
      awaitedNumber = requestNumber;
      deadlineNs = nowNs + Math.max(MIN_DELAY_NS, roundTripNs / DELAYS_PER_ROUND_TRIP);
    }
  }

  void cancel() {
    awaitedNumber = NONE;
    deadlineNs = Long.MAX_VALUE;
  }

  /** Returns true once after each {@link #start}, when the delay has passed. */
  boolean pollExpiry(long nowNs) {
    if (nowNs < deadlineNs) {
      return false;
    }
    deadlineNs = Long.MAX_VALUE;
    return true;
  }

  long getDeadlineNs() {
    return deadlineNs;
  }
}
