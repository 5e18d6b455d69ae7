package dev.orderpipe.client;

import dev.orderpipe.io.Clock;
import dev.orderpipe.protocol.control.SessionStatusDecoder;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** Keeps the newest {@link TradingCalendar} of a partition, whichever member's status holds it. */
final class CalendarTracker {
  /** Bounds the allocation rate: under load a status arrives every few milliseconds. */
  private static final long TIME_RESOLUTION_MICROS = 100_000;

  private final Clock clock;
  private volatile @Nullable TradingCalendar calendar;
  private long committedSequence;
  private int confirmedDay;
  private long startMicros;
  private long timeMicros;
  private long receivedNs;

  CalendarTracker(Clock clock) {
    this.clock = clock;
  }

  /** Returns null before the first status. Thread-safe. */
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
    TradingCalendar current = calendar;
    boolean hasDate = status.epochDay() != SessionStatusDecoder.epochDayNullValue();
    boolean hasTime =
        status.clusterTimeMicros() != SessionStatusDecoder.clusterTimeMicrosNullValue();
    if (status.committedSequence() < committedSequence) {
      return;
    }
    committedSequence = status.committedSequence();
    boolean isStartUncertain = status.startUncertain() != 0;
    if (current == null
        || isStartUncertain != current.isStartUncertain()
        || status.tradingDay() > current.currentDay()
        || (hasDate
            && (status.tradingDay() > confirmedDay || status.dayStartMicros() != startMicros))
        || (status.fromLeader() != 0
            && status.tradingDay() == current.currentDay()
            && status.clusterTimeMicros() / TIME_RESOLUTION_MICROS
                != timeMicros / TIME_RESOLUTION_MICROS)) {
      confirmedDay = hasDate ? status.tradingDay() : 0;
      startMicros = status.dayStartMicros();
      timeMicros = status.clusterTimeMicros();
      receivedNs = clock.getMonotonicNs();
      calendar =
          new TradingCalendar(
              status.tradingDay(),
              toInstant(startMicros),
              toInstant(status.previousDayStartMicros()),
              hasDate ? LocalDate.ofEpochDay(status.epochDay()) : null,
              hasTime ? toInstant(timeMicros) : null,
              isStartUncertain);
    }
  }

  private static Instant toInstant(long epochMicros) {
    return Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS);
  }
}
