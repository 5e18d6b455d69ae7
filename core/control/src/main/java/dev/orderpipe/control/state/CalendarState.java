package dev.orderpipe.control.state;

import static dev.orderpipe.protocol.BoundaryTable.NO_DAY;

import dev.orderpipe.control.state.ControlRecord.TradingDayChanged;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.BoundaryTable;
import dev.orderpipe.protocol.TradingDays;
import java.nio.ByteBuffer;
import java.util.BitSet;

/** The part of the {@link SequencerState} that concerns dates, which are epoch days here. */
public final class CalendarState {
  private static final int MAX_DAY_SET_BYTES = Integer.BYTES + TradingDays.MAX_EPOCH_DAY / 8 + 1;

  static final int MAX_ENCODED_BYTES =
      (BoundaryTable.MAX_RANGE_COUNT + 1) * Long.BYTES + 4 * Integer.BYTES + 2 * MAX_DAY_SET_BYTES;

  private BoundaryTable boundaries = BoundaryTable.EMPTY;
  private TradingDayChanged days = new TradingDayChanged(NO_DAY, NO_DAY, NO_DAY);

  /** The days that have been current. */
  private BitSet usedDays = new BitSet();

  /** Those of {@code usedDays} that have since been below {@code retainedDay}. */
  private BitSet droppableDays = new BitSet();

  private int endOfDayCount;
  private long lastEndOfDayMicros;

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

  /** Returns the number of the last {@code EndOfDay} that took effect, or 0. */
  public int getEndOfDayCount() {
    return endOfDayCount;
  }

  /** Returns the timestamp of that record, or 0. */
  public long getLastEndOfDayMicros() {
    return lastEndOfDayMicros;
  }

  void addBoundaries(BoundaryTable.Range range) {
    boundaries = boundaries.withRange(range);
  }

  void setDays(TradingDayChanged change) {
    Invariants.check(
        change.retainedDay() <= change.currentDay() && change.currentDay() <= change.latestDay(),
        "retainedDay <= currentDay <= latestDay",
        change.retainedDay(),
        change.latestDay());
    days = change;
    usedDays.set(change.currentDay());
    droppableDays.or(usedDays.get(0, change.retainedDay()));
  }

  void setLastEndOfDay(int number, long timestampMicros) {
    endOfDayCount = number;
    lastEndOfDayMicros = timestampMicros;
  }

  void writeTo(ByteBuffer output) {
    for (int index = 0; index < BoundaryTable.MAX_RANGE_COUNT; index++) {
      output.putLong(boundaries.getWord(index));
    }
    output.putInt(days.currentDay()).putInt(days.latestDay()).putInt(days.retainedDay());
    output.putInt(endOfDayCount).putLong(lastEndOfDayMicros);
    writeDaySet(usedDays, output);
    writeDaySet(droppableDays, output);
  }

  void readFrom(ByteBuffer input) {
    boundaries = BoundaryTable.decode(_ -> input.getLong());
    days = new TradingDayChanged(input.getInt(), input.getInt(), input.getInt());
    endOfDayCount = input.getInt();
    lastEndOfDayMicros = input.getLong();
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
