package dev.orderpipe.supervisor.operator;

import dev.orderpipe.client.TradingCalendar;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a request to close the trading day means for one partition.
 *
 * @param day the day that {@code action} concerns
 */
public record DayClosePlan(Action action, int day) {
  /** A close that follows the previous one within this time repeats it. */
  private static final Duration MAX_REPEAT_AGE = Duration.ofHours(1);

  /** A day of this age is closed without being named. */
  private static final Duration MIN_DUE_AGE = Duration.ofHours(12);

  public enum Action {
    CLOSE,
    ALREADY_CLOSED,
    /** The open day is not certainly the one that is meant, so it closes only by its number. */
    NEEDS_NUMBER
  }

  /** {@code namedDay} is null if the operator has named no day. */
  public static DayClosePlan create(TradingCalendar calendar, @Nullable Integer namedDay) {
    int openDay = calendar.currentDay();
    if (namedDay != null) {
      return namedDay < openDay
          ? new DayClosePlan(Action.ALREADY_CLOSED, namedDay)
          : new DayClosePlan(namedDay == openDay ? Action.CLOSE : Action.NEEDS_NUMBER, openDay);
    }
    if (openDay == 1) {
      return new DayClosePlan(Action.CLOSE, openDay);
    }
    if (!calendar.isStartConfirmed() || calendar.clusterTime() == null) {
      return new DayClosePlan(Action.NEEDS_NUMBER, openDay);
    }
    Duration age = Duration.between(calendar.currentDayStart(), calendar.clusterTime());
    if (age.compareTo(MAX_REPEAT_AGE) < 0) {
      return new DayClosePlan(Action.ALREADY_CLOSED, openDay - 1);
    }
    return new DayClosePlan(
        age.compareTo(MIN_DUE_AGE) < 0 ? Action.NEEDS_NUMBER : Action.CLOSE, openDay);
  }
}
