package dev.orderpipe.client;

import java.time.Instant;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * The trading days whose decisions a partition keeps, with start times on the cluster's clock.
 *
 * @param currentDay the open day, counted from 1
 * @param currentDayStart when {@code currentDay} began
 * @param previousDayStart when the day before began; without meaning on day 1
 * @param currentDate the calendar date of {@code currentDay}, or null until two sequencers' clocks
 *     have agreed on its start. Until then {@code currentDayStart} is a lower bound
 * @param clusterTime when the partition sent this calendar, or null if no two clocks agreed
 * @param isStartUncertain whether no two clocks agreed when {@code currentDay} began, or its start
 *     was corrected. Other gateways may then have assigned a time to another day
 */
public record TradingCalendar(
    int currentDay,
    Instant currentDayStart,
    Instant previousDayStart,
    @Nullable LocalDate currentDate,
    @Nullable Instant clusterTime,
    boolean isStartUncertain) {
  public TradingCalendar(
      int currentDay,
      Instant currentDayStart,
      Instant previousDayStart,
      @Nullable LocalDate currentDate,
      @Nullable Instant clusterTime) {
    this(
        currentDay,
        currentDayStart,
        previousDayStart,
        currentDate,
        clusterTime,
        /* isStartUncertain= */ false);
  }

  public TradingCalendar(int currentDay, Instant currentDayStart, Instant previousDayStart) {
    this(currentDay, currentDayStart, previousDayStart, null, null);
  }

  /** Returns whether {@code currentDayStart} is exact, so that {@link #findDay} is reliable. */
  public boolean isStartConfirmed() {
    return currentDate != null;
  }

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
