package dev.orderpipe.control.policy;

import static dev.orderpipe.protocol.BoundaryTable.SECONDS_PER_DAY;

import dev.orderpipe.protocol.BoundaryTable;
import dev.orderpipe.protocol.BoundaryTable.Range;
import dev.orderpipe.protocol.config.EndOfDaySchedule;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZonedDateTime;
import org.jspecify.annotations.Nullable;

/**
 * Computes the ends of trading days that are not logged yet.
 *
 * @param schedule null if days end at midnight UTC, and no order expires then
 */
record BoundaryPlanner(@Nullable EndOfDaySchedule schedule) {
  /** The past days that get a boundary, so that every instant of the last week maps to a day. */
  private static final int EARLIER_DAY_COUNT = 8;

  /** Returns the next range that {@code table} needs to contain the instant, or null if it does. */
  @Nullable Range findMissingRange(BoundaryTable table, long epochSeconds) {
    if (table.findDay(epochSeconds) != BoundaryTable.NO_DAY) {
      return null;
    }
    // In every zone, the day two before the UTC date has ended. The search stops at a logged day,
    // because an earlier gap may be a range that a full table has lost.
    int utcDay = (int) (epochSeconds / SECONDS_PER_DAY);
    int day = utcDay - 2;
    while (day > utcDay - EARLIER_DAY_COUNT && table.findRange(day) == null) {
      day--;
    }
    while (table.findRange(day) != null) {
      day++;
    }
    Range range = planDay(table, day);
    while (range.getEndSeconds(day) <= epochSeconds
        && table.findRange(day + 1) == null
        && range.isContinuedBy(planDay(table, day + 1))) {
      day++;
      range = range.withLastDay(day);
    }
    return range;
  }

  private Range planDay(BoundaryTable table, int day) {
    long endSeconds = table.clampEndSeconds(day, computeEndSeconds(day));
    return new Range(day, day, (int) (endSeconds - (long) day * SECONDS_PER_DAY), schedule != null);
  }

  /**
   * A day is named by the local date of its last instant, so a 00:00 boundary ends it on the next
   * date.
   */
  private long computeEndSeconds(int day) {
    if (schedule == null) {
      return (day + 1L) * SECONDS_PER_DAY;
    }
    LocalDate date =
        LocalDate.ofEpochDay(schedule.time().equals(LocalTime.MIDNIGHT) ? day + 1 : day);
    return ZonedDateTime.of(date, schedule.time(), schedule.zone()).toEpochSecond();
  }
}
