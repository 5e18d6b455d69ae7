package dev.orderpipe.control.policy;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecord.EndOfDay;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.control.state.TradingDay;
import dev.orderpipe.protocol.config.EndOfDaySchedule;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Closes a trading day at the first scheduled time after its start. After a downtime of several
 * days it closes one day only, so the retries of the last active day still find their decisions.
 */
public final class EndOfDayPolicy implements Policy {
  private final EndOfDaySchedule schedule;
  private final LongSupplier epochMicros;

  public EndOfDayPolicy(EndOfDaySchedule schedule, LongSupplier epochMicros) {
    this.schedule = schedule;
    this.epochMicros = epochMicros;
  }

  @Override
  public @Nullable ControlRecord selectRecord(
      SequencerState state, ClusterHealth health, long nowNs) {
    TradingDay day = state.getTradingDay();
    Instant close = getNextClose(toInstant(day.startMicros()));
    return toInstant(epochMicros.getAsLong()).isBefore(close) ? null : new EndOfDay(day.number());
  }

  private Instant getNextClose(Instant start) {
    LocalDate date = LocalDate.ofInstant(start, schedule.zone());
    Instant close = getClose(date);
    return close.isAfter(start) ? close : getClose(date.plusDays(1));
  }

  private Instant getClose(LocalDate date) {
    return ZonedDateTime.of(date, schedule.time(), schedule.zone()).toInstant();
  }

  private static Instant toInstant(long epochMicros) {
    return Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS);
  }
}
