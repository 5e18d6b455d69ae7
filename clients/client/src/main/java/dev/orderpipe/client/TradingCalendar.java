package dev.orderpipe.client;

import dev.orderpipe.protocol.BoundaryTable;
import dev.orderpipe.protocol.LastEndOfDay;
import dev.orderpipe.protocol.TradingDays;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * A partition's trading days, as of one sequence number. All days are dates as yyyymmdd. Immutable.
 */
public final class TradingCalendar {
  private final int currentEpochDay;
  private final int currentDay;
  private final int latestDay;
  private final BoundaryTable boundaries;
  private final long daySequence;
  private final LastEndOfDay lastEndOfDay;
  private final @Nullable Instant clusterTime;

  TradingCalendar(
      int currentEpochDay,
      int latestEpochDay,
      BoundaryTable boundaries,
      long daySequence,
      LastEndOfDay lastEndOfDay,
      @Nullable Instant clusterTime) {
    this.currentEpochDay = currentEpochDay;
    currentDay = TradingDays.fromEpochDay(currentEpochDay);
    latestDay = TradingDays.fromEpochDay(latestEpochDay);
    this.boundaries = boundaries;
    this.daySequence = daySequence;
    this.lastEndOfDay = lastEndOfDay;
    this.clusterTime = clusterTime;
  }

  /**
   * Returns a calendar for tests and warm-ups, whose days through {@code latestDay} end at midnight
   * UTC.
   */
  public static TradingCalendar createUtc(int currentDay, int latestDay) {
    int latestEpochDay = TradingDays.toEpochDay(latestDay);
    BoundaryTable boundaries =
        BoundaryTable.EMPTY.withRange(
            new BoundaryTable.Range(
                1, latestEpochDay, BoundaryTable.SECONDS_PER_DAY, /* expiresOrders= */ false));
    return new TradingCalendar(
        TradingDays.toEpochDay(currentDay), latestEpochDay, boundaries, 0, LastEndOfDay.NONE, null);
  }

  /** Returns the date for new requests. It can decrease after an error of two servers' clocks. */
  public int getCurrentDay() {
    return currentDay;
  }

  /** Returns the latest date that accepts requests: the next one shortly before it starts. */
  public int getLatestDay() {
    return latestDay;
  }

  /**
   * Returns the trading day that contains {@code time}, or 0 if the partition has not logged its
   * boundaries. Any other result is final: every gateway computes it, now and later.
   */
  public int findDay(Instant time) {
    return findDayOfSecond(time.getEpochSecond());
  }

  /** Like {@link #findDay(Instant)}. It does not allocate for a time of the current day. */
  public int findDayOfSecond(long epochSeconds) {
    int epochDay = boundaries.findDay(epochSeconds);
    return epochDay == currentEpochDay ? currentDay : TradingDays.fromEpochDay(epochDay);
  }

  public boolean isAfterCurrentDay(Instant time) {
    return !time.isBefore(getCurrentDayEnd());
  }

  /** Returns the first instant after the current day. */
  public Instant getCurrentDayEnd() {
    BoundaryTable.Range range = boundaries.findRange(currentEpochDay);
    return Instant.ofEpochSecond(
        range == null
            ? (currentEpochDay + 1L) * BoundaryTable.SECONDS_PER_DAY
            : range.getEndSeconds(currentEpochDay));
  }

  /** Returns how often the open orders have expired. The next {@code end-of-day} has this + 1. */
  public int getEndOfDayCount() {
    return lastEndOfDay.number();
  }

  /** Returns when the open orders last expired, or null if they never have. */
  public @Nullable Instant getLastEndOfDayTime() {
    return getEndOfDayCount() == 0 ? null : toInstant(lastEndOfDay.timestampMicros());
  }

  /** Returns the sequence number at which the open orders last expired, or 0. */
  public long getEndOfDaySequence() {
    return lastEndOfDay.sequence();
  }

  /** Returns the date that was current when the open orders last expired, or 0. */
  public int getEndOfDayDay() {
    return TradingDays.fromEpochDay(lastEndOfDay.epochDay());
  }

  /** Returns the sequence number at which {@link #getCurrentDay} last changed. */
  public long getDaySequence() {
    return daySequence;
  }

  /** Returns when the partition sent this calendar, or null if no two of its clocks agreed. */
  public @Nullable Instant getClusterTime() {
    return clusterTime;
  }

  static Instant toInstant(long epochMicros) {
    return Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS);
  }

  @Override
  public String toString() {
    return "TradingCalendar[currentDay=%d, currentDayEnd=%s, latestDay=%d, endOfDayCount=%d]"
        .formatted(currentDay, getCurrentDayEnd(), latestDay, getEndOfDayCount());
  }
}
