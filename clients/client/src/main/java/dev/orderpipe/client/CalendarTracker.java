package dev.orderpipe.client;

import dev.orderpipe.io.Clock;
import dev.orderpipe.protocol.BoundaryTable;
import dev.orderpipe.protocol.control.SessionStatusDecoder;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** Keeps the newest {@link TradingCalendar} of a partition, whichever member's status holds it. */
final class CalendarTracker {
  /** Bounds the allocation rate: under load a status arrives every few milliseconds. */
  private static final long TIME_RESOLUTION_MICROS = 1_000_000;

  private static final long NO_TIME = SessionStatusDecoder.clusterTimeMicrosNullValue();

  private final Clock clock;
  private volatile @Nullable TradingCalendar calendar;
  private BoundaryTable boundaries = BoundaryTable.EMPTY;
  private long committedSequence;
  private int currentDay;
  private int latestDay;
  private int endOfDayCount;
  private long timeMicros = NO_TIME;
  private long receivedNs;

  CalendarTracker(Clock clock) {
    this.clock = clock;
  }

  /** Returns null before the first status that has a date. Thread-safe. */
  @Nullable TradingCalendar getCalendar() {
    return calendar;
  }

  long getCommittedSequence() {
    return committedSequence;
  }

  long getAgeNs() {
    return clock.getMonotonicNs() - receivedNs;
  }

  void applyStatus(SessionStatusDecoder status) {
    if (status.committedSequence() < committedSequence
        || status.currentDay() == BoundaryTable.NO_DAY) {
      return;
    }
    committedSequence = status.committedSequence();
    receivedNs = clock.getMonotonicNs();
    long newTimeMicros = status.fromLeader() != 0 ? status.clusterTimeMicros() : timeMicros;
    if (newTimeMicros / TIME_RESOLUTION_MICROS == timeMicros / TIME_RESOLUTION_MICROS
        && hasSameDays(status)) {
      return;
    }
    timeMicros = newTimeMicros;
    boundaries = BoundaryTable.decode(status::boundaries);
    currentDay = status.currentDay();
    latestDay = status.latestDay();
    endOfDayCount = status.endOfDayCount();
    calendar =
        new TradingCalendar(
            currentDay,
            latestDay,
            boundaries,
            endOfDayCount,
            endOfDayCount == 0 ? null : toInstant(status.lastEndOfDayMicros()),
            timeMicros == NO_TIME ? null : toInstant(timeMicros));
  }

  private boolean hasSameDays(SessionStatusDecoder status) {
    for (int index = 0; index < BoundaryTable.MAX_RANGE_COUNT; index++) {
      if (status.boundaries(index) != boundaries.getWord(index)) {
        return false;
      }
    }
    return status.currentDay() == currentDay
        && status.latestDay() == latestDay
        && status.endOfDayCount() == endOfDayCount;
  }

  private static Instant toInstant(long epochMicros) {
    return Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS);
  }
}
