package dev.orderpipe.control.state;

import static dev.orderpipe.protocol.BoundaryTable.NO_DAY;

import dev.orderpipe.control.state.ControlRecord.TradingDayChanged;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.BoundaryTable;
import dev.orderpipe.protocol.LastEndOfDay;
import dev.orderpipe.protocol.TradingDays;
import java.nio.ByteBuffer;
import java.util.BitSet;

/** The part of the {@link SequencerState} that concerns dates, which are epoch days here. */
public final class CalendarState {
  private static final int MAX_DAY_SET_BYTES = Integer.BYTES + TradingDays.MAX_EPOCH_DAY / 8 + 1;

  static final int MAX_ENCODED_BYTES =
      (BoundaryTable.MAX_RANGE_COUNT + 3) * Long.BYTES + 5 * Integer.BYTES + 2 * MAX_DAY_SET_BYTES;

  private BoundaryTable boundaries = BoundaryTable.EMPTY;
  private TradingDayChanged days = new TradingDayChanged(NO_DAY, NO_DAY, NO_DAY);

  /** The days that have been current. */
  private BitSet usedDays = new BitSet();

  /** Those of {@code usedDays} that have since been below {@code retainedDay}. */
  private BitSet droppableDays = new BitSet();

  private long daySequence;
  private LastEndOfDay lastEndOfDay = LastEndOfDay.NONE;

  CalendarState() {}

  public BoundaryTable getBoundaries() {
    return boundaries;
  }

  /** Returns the last logged days, which are {@link BoundaryTable#NO_DAY} in a new log. */
  public TradingDayChanged getDays() {
    return days;
  }

  /** Returns whether the order stage may have dropped {@code day}, which then never opens again. */
  public boolean mayBeDropped(int day) {
    return droppableDays.get(day);
  }

  /** Returns the sequence number of the record that last changed the current day. */
  public long getDaySequence() {
    return daySequence;
  }

  public LastEndOfDay getLastEndOfDay() {
    return lastEndOfDay;
  }

  void addBoundaries(BoundaryTable.Range range) {
    boundaries = boundaries.withRange(range);
  }

  void setDays(TradingDayChanged change, long sequence) {
    Invariants.check(
        change.retainedDay() <= change.currentDay() && change.currentDay() <= change.latestDay(),
        "retainedDay <= currentDay <= latestDay",
        change.retainedDay(),
        change.latestDay());
    if (change.currentDay() != days.currentDay()) {
      daySequence = sequence;
    }
    days = change;
    usedDays.set(change.currentDay());
    droppableDays.or(usedDays.get(0, change.retainedDay()));
  }

  void recordEndOfDay(int number, long sequence, long timestampMicros) {
    lastEndOfDay = new LastEndOfDay(number, days.currentDay(), sequence, timestampMicros);
  }

  void writeTo(ByteBuffer output) {
    for (int index = 0; index < BoundaryTable.MAX_RANGE_COUNT; index++) {
      output.putLong(boundaries.getWord(index));
    }
    output.putInt(days.currentDay()).putInt(days.latestDay()).putInt(days.retainedDay());
    output.putLong(daySequence).putInt(lastEndOfDay.number()).putInt(lastEndOfDay.epochDay());
    output.putLong(lastEndOfDay.sequence()).putLong(lastEndOfDay.timestampMicros());
    writeDaySet(usedDays, output);
    writeDaySet(droppableDays, output);
  }

  void readFrom(ByteBuffer input) {
    boundaries = BoundaryTable.decode(_ -> input.getLong());
    days = new TradingDayChanged(input.getInt(), input.getInt(), input.getInt());
    daySequence = input.getLong();
    lastEndOfDay =
        new LastEndOfDay(input.getInt(), input.getInt(), input.getLong(), input.getLong());
    usedDays = readDaySet(input);
    droppableDays = readDaySet(input);
  }

  private static void writeDaySet(BitSet daySet, ByteBuffer output) {
    byte[] bytes = daySet.toByteArray();
    output.putInt(bytes.length).put(bytes);
  }

  private static BitSet readDaySet(ByteBuffer input) {
    byte[] bytes = new byte[input.getInt()];
    input.get(bytes);
    return BitSet.valueOf(bytes);
  }
}
