package dev.orderpipe.client;

import dev.orderpipe.protocol.BoundaryTable;
import dev.orderpipe.protocol.LastEndOfDay;
import dev.orderpipe.protocol.control.SessionStatusDecoder;
import org.jspecify.annotations.Nullable;

/** Keeps the newest {@link TradingCalendar} of a partition, whichever member's status holds it. */
final class CalendarTracker {
  /** Bounds the allocation rate: under load a status arrives every few milliseconds. */
  private static final long TIME_RESOLUTION_MICROS = 1_000_000;

  private static final long NO_TIME = SessionStatusDecoder.clusterTimeMicrosNullValue();

  private volatile @Nullable TradingCalendar calendar;
  private BoundaryTable boundaries = BoundaryTable.EMPTY;
  private volatile long committedSequence;
  private long daySequence;
  private int latestDay;
  private int endOfDayNumber;
  private long timeMicros = NO_TIME;

  /** Returns null before the first status that has a date. Thread-safe. */
  @Nullable TradingCalendar getCalendar() {
    return calendar;
  }

  /** A later {@link #getCalendar} is current through the result. Thread-safe. */
  long getCommittedSequence() {
    return committedSequence;
  }

  /** Uses the calendar of a parent until the first status. It is current through no sequence. */
  void inheritCalendar(CalendarTracker parent) {
    calendar = parent.calendar;
  }

  /** Makes the next status count, whatever its sequence number. */
  void forgetSequence() {
    committedSequence = 0;
  }

  void applyStatus(SessionStatusDecoder status) {
    if (status.committedSequence() < committedSequence
        || status.currentDay() == BoundaryTable.NO_DAY) {
      return;
    }

    long newTimeMicros = status.fromLeader() != 0 ? status.clusterTimeMicros() : timeMicros;
    if (calendar == null
        || newTimeMicros / TIME_RESOLUTION_MICROS != timeMicros / TIME_RESOLUTION_MICROS
        || !hasSameDays(status)) {
      timeMicros = newTimeMicros;
      updateCalendar(status);
    }
    committedSequence = status.committedSequence();
  }

  private void updateCalendar(SessionStatusDecoder status) {
    boundaries = BoundaryTable.decode(status::boundaries);
    daySequence = status.daySequence();
    latestDay = status.latestDay();
    endOfDayNumber = status.endOfDayNumber();
    calendar =
        new TradingCalendar(
            status.currentDay(),
            latestDay,
            boundaries,
            daySequence,
            new LastEndOfDay(
                endOfDayNumber,
                status.endOfDayDay(),
                status.endOfDaySequence(),
                status.endOfDayMicros()),
            timeMicros == NO_TIME ? null : TradingCalendar.toInstant(timeMicros));
  }

  private boolean hasSameDays(SessionStatusDecoder status) {
    for (int index = 0; index < BoundaryTable.MAX_RANGE_COUNT; index++) {
      if (status.boundaries(index) != boundaries.getWord(index)) {
        return false;
      }
    }
    return status.daySequence() == daySequence
        && status.latestDay() == latestDay
        && status.endOfDayNumber() == endOfDayNumber;
  }
}
