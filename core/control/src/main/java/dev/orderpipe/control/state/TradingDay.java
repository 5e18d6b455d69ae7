package dev.orderpipe.control.state;

import dev.orderpipe.control.state.ControlRecord.DayStarted;
import dev.orderpipe.protocol.Flags;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * The current trading day, counted from 1.
 *
 * @param confirmed whether a {@link DayStarted} has dated this day. Until then, {@code startMicros}
 *     rests on one clock, and {@code epochDay} is the date of the last confirmed day
 */
public record TradingDay(
    int number,
    long startMicros,
    long previousStartMicros,
    int epochDay,
    boolean confirmed,
    ClosePlan plan) {
  /** The {@code epochDay} until the first {@link DayStarted}. */
  public static final int NO_DATE = Integer.MIN_VALUE;

  /** The start in a {@link DayStarted} that confirms nothing, because no two clocks agreed. */
  public static final long UNKNOWN_START = 0;

  static TradingDay createFirst(long timestampMicros) {
    return new TradingDay(
        1, timestampMicros, 0, NO_DATE, /* confirmed= */ false, ClosePlan.UNKNOWN);
  }

  static TradingDay fromRecord(DayStarted record) {
    return new TradingDay(
        record.tradingDay(),
        record.startMicros(),
        record.previousStartMicros(),
        record.epochDay(),
        record.confirmsStart(),
        record.plan());
  }

  static TradingDay readFrom(ByteBuffer input, int snapshotVersion) {
    boolean hasDate = snapshotVersion > 1;
    return new TradingDay(
        input.getInt(),
        input.getLong(),
        input.getLong(),
        hasDate ? input.getInt() : NO_DATE,
        hasDate && input.get() != 0,
        snapshotVersion > 2 ? ClosePlan.readFrom(input) : ClosePlan.UNKNOWN);
  }

  /** Returns the calendar date, or null until the day is confirmed. */
  public @Nullable LocalDate getDate() {
    return confirmed ? LocalDate.ofEpochDay(epochDay) : null;
  }

  TradingDay createNext(long timestampMicros) {
    return new TradingDay(
        number + 1,
        Math.max(timestampMicros, startMicros),
        startMicros,
        epochDay,
        /* confirmed= */ false,
        plan.createNext());
  }

  void writeTo(ByteBuffer output) {
    output.putInt(number).putLong(startMicros).putLong(previousStartMicros);
    output.putInt(epochDay).put(Flags.encode(confirmed));
    plan.writeTo(output);
  }
}
