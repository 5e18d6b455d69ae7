package dev.orderpipe.client;

import java.time.Instant;

/**
 * The trading days whose decisions a partition keeps, with start times on the cluster's clock.
 *
 * @param currentDay the open day, counted from 1
 * @param currentDayStart when {@code currentDay} began
 * @param previousDayStart when the day before began; without meaning on day 1
 */
public record TradingCalendar(int currentDay, Instant currentDayStart, Instant previousDayStart) {
  /**
   * Returns the day that was open at {@code time}. All times before {@code previousDayStart} map to
   * the latest expired day, or to day 1 if none has expired.
   */
  public int findDay(Instant time) {
    if (!time.isBefore(currentDayStart)) {
      return currentDay;
    }
    return Math.max(1, currentDay - (time.isBefore(previousDayStart) ? 2 : 1));
  }
}
