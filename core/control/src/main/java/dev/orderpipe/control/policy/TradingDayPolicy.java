package dev.orderpipe.control.policy;

import dev.orderpipe.control.health.ClusterClock;
import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecord.DayStarted;
import dev.orderpipe.control.state.ControlRecord.EndOfDay;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.control.state.TradingDay;
import dev.orderpipe.protocol.config.EndOfDaySchedule;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Dates each trading day, corrects a start that lies in the future, and closes the day on schedule.
 * Each needs two sequencers whose clocks agree (P13). After a downtime of several days it closes
 * one day only, so the retries of the last active day still find their decisions.
 */
public final class TradingDayPolicy implements Policy {
  /** A close by command replaces a scheduled close that follows within this time. */
  private static final Duration HALF_DAY = Duration.ofHours(12);

  /** An overdue close replaces a scheduled close that follows within this time. */
  private static final Duration MIN_DAY_DURATION = Duration.ofHours(1);

  private static final long MAX_CONFIGURE_SEQUENCE = 2;

  private final @Nullable EndOfDaySchedule schedule;
  private final LongSupplier agreedMicros;

  private int observedDay;
  private long observedSinceNs;

  /** Whether the day began in a log without dates, whose timestamp is all that is known. */
  private boolean hasUndatedStart;

  /** The current day before its first correction, which clocks that ran behind may have caused. */
  private @Nullable DayStarted uncorrected;

  /**
   * @param schedule null if days close by command only
   * @param agreedMicros supplies {@link ClusterClock#getAgreedMicros}
   */
  public TradingDayPolicy(@Nullable EndOfDaySchedule schedule, LongSupplier agreedMicros) {
    this.schedule = schedule;
    this.agreedMicros = agreedMicros;
  }

  @Override
  public @Nullable ControlRecord selectRecord(
      SequencerState state, ClusterHealth health, long nowNs) {
    TradingDay day = state.getTradingDay();
    if (day.number() != observedDay) {
      hasUndatedStart =
          observedDay == 0
              && day.epochDay() == TradingDay.NO_DATE
              && state.getLastSequence() > MAX_CONFIGURE_SEQUENCE;
      observedDay = day.number();
      observedSinceNs = nowNs;
      uncorrected = null;
    }
    long nowMicros = agreedMicros.getAsLong();
    if (nowMicros == ClusterClock.NO_TIME) {
      // This record keeps a later leader from trusting the timestamp, which rests on one clock.
      return day.epochDay() == TradingDay.NO_DATE && !hasUndatedStart
          ? new DayStarted(day.number(), 0, TradingDay.UNKNOWN_START, day.previousStartMicros())
          : null;
    }
    if (!day.confirmed()) {
      long observedMicros = nowMicros - TimeUnit.NANOSECONDS.toMicros(nowNs - observedSinceNs);
      return createRecord(day, selectStartMicros(day, observedMicros), day.epochDay());
    }
    DayStarted correction = findCorrection(day, nowMicros);
    if (correction != null) {
      return correction;
    }
    boolean isDue =
        schedule != null
            && !toInstant(nowMicros)
                .isBefore(getClose(schedule, LocalDate.ofEpochDay(day.epochDay())));
    return isDue ? new EndOfDay(day.number()) : null;
  }

  /** Keeps the timestamp of the close if the time at which this leader saw the day confirms it. */
  private long selectStartMicros(TradingDay day, long observedMicros) {
    boolean isTooEarly =
        !hasUndatedStart && day.startMicros() < observedMicros - ClusterClock.TOLERANCE_MICROS;
    return isTooEarly ? observedMicros : Math.min(day.startMicros(), observedMicros);
  }

  private @Nullable DayStarted findCorrection(TradingDay day, long nowMicros) {
    if (day.startMicros() > nowMicros + 2 * ClusterClock.TOLERANCE_MICROS) {
      if (uncorrected == null) {
        uncorrected =
            new DayStarted(
                day.number(), day.epochDay(), day.startMicros(), day.previousStartMicros());
      }
      return createRecord(day, nowMicros, day.epochDay() - 1);
    }
    DayStarted original = uncorrected;
    if (original == null || nowMicros < original.startMicros()) {
      return null;
    }
    // Clocks that step beyond the original start were behind. Clocks that run up to it were ahead.
    uncorrected = null;
    return nowMicros > original.startMicros() + ClusterClock.TOLERANCE_MICROS ? original : null;
  }

  private DayStarted createRecord(TradingDay day, long startMicros, int closedEpochDay) {
    LocalDate date = selectDate(toInstant(startMicros), day.number() == 1, closedEpochDay);
    return new DayStarted(
        day.number(),
        (int) date.toEpochDay(),
        startMicros,
        Math.min(day.previousStartMicros(), startMicros));
  }

  private LocalDate selectDate(Instant start, boolean isFirstDay, int closedEpochDay) {
    if (schedule == null) {
      return LocalDate.ofInstant(isFirstDay ? start : start.plus(HALF_DAY), ZoneOffset.UTC);
    }
    LocalDate date = findNextCloseDate(schedule, start);
    Duration minDuration = closedEpochDay >= date.toEpochDay() ? HALF_DAY : MIN_DAY_DURATION;
    return isFirstDay ? date : findNextCloseDate(schedule, start.plus(minDuration));
  }

  private static LocalDate findNextCloseDate(EndOfDaySchedule schedule, Instant time) {
    LocalDate date = LocalDate.ofInstant(time, schedule.zone());
    return getClose(schedule, date).isAfter(time) ? date : date.plusDays(1);
  }

  private static Instant getClose(EndOfDaySchedule schedule, LocalDate date) {
    return ZonedDateTime.of(date, schedule.time(), schedule.zone()).toInstant();
  }

  private static Instant toInstant(long epochMicros) {
    return Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS);
  }
}
