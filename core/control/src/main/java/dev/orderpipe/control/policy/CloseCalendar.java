package dev.orderpipe.control.policy;

import dev.orderpipe.control.state.ClosePlan;
import dev.orderpipe.protocol.config.EndOfDaySchedule;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * Converts between times and the dates of trading days, which are counted from the epoch.
 *
 * @param schedule null if days close by command only
 */
record CloseCalendar(@Nullable EndOfDaySchedule schedule) {
  /** The close of a day without a schedule. */
  static final long NEVER = Long.MAX_VALUE;

  /** A close by command replaces a scheduled close that follows within this time. */
  private static final Duration HALF_DAY = Duration.ofHours(12);

  /** An overdue close replaces a scheduled close that follows within this time. */
  private static final Duration MIN_DAY_DURATION = Duration.ofHours(1);

  long getScheduleId() {
    return schedule == null
        ? ClosePlan.NO_SCHEDULE
        : (long) schedule.time().toSecondOfDay() << Integer.SIZE
            | Integer.toUnsignedLong(schedule.zone().getId().hashCode());
  }

  long getCloseMicros(int epochDay) {
    return schedule == null
        ? NEVER
        : getClose(schedule, LocalDate.ofEpochDay(epochDay)).toEpochMilli() * 1000;
  }

  /** Returns the date of a day whose predecessor had the date {@code closedEpochDay}. */
  int selectDate(long startMicros, boolean isFirstDay, int closedEpochDay) {
    Instant start = toInstant(startMicros);
    if (schedule == null) {
      return (int)
          LocalDate.ofInstant(isFirstDay ? start : start.plus(HALF_DAY), ZoneOffset.UTC)
              .toEpochDay();
    }
    int epochDay = findNextCloseDate(schedule, start);
    Duration minDuration = closedEpochDay >= epochDay ? HALF_DAY : MIN_DAY_DURATION;
    return isFirstDay ? epochDay : findNextCloseDate(schedule, start.plus(minDuration));
  }

  /** Returns the first date from {@code epochDay} on whose close lies after {@code nowMicros}. */
  int skipPastCloses(int epochDay, long nowMicros) {
    return schedule == null
        ? epochDay
        : Math.max(epochDay, findNextCloseDate(schedule, toInstant(nowMicros)));
  }

  private static int findNextCloseDate(EndOfDaySchedule schedule, Instant time) {
    LocalDate date = LocalDate.ofInstant(time, schedule.zone());
    return (int) date.toEpochDay() + (getClose(schedule, date).isAfter(time) ? 0 : 1);
  }

  private static Instant getClose(EndOfDaySchedule schedule, LocalDate date) {
    return ZonedDateTime.of(date, schedule.time(), schedule.zone()).toInstant();
  }

  private static Instant toInstant(long epochMicros) {
    return Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS);
  }
}
