package dev.orderpipe.recorder;

import dev.orderpipe.protocol.TradingDays;
import java.util.ArrayDeque;

/**
 * The current trading day at each log entry that is not recorded yet: one element per change. A day
 * is a date as yyyymmdd, or for an entry of a release before 0.4.0 a number from 1.
 */
final class TradingDayIndex {
  /** {@code tradingDay} is open after the entry at {@code index}. */
  private record DayStart(long index, int tradingDay) {}

  private final ArrayDeque<DayStart> laterStarts = new ArrayDeque<>();
  private DayStart oldestStart = new DayStart(0, TradingDays.NONE);

  /** Forgets all entries through {@code index}, which a snapshot has replaced. */
  void restartAfter(long index, int tradingDay) {
    laterStarts.clear();
    oldestStart = new DayStart(index, tradingDay);
  }

  void addEntry(long index, int tradingDayAfter) {
    if (tradingDayAfter != getCurrentDay()) {
      laterStarts.add(new DayStart(index, tradingDayAfter));
    }
  }

  int getCurrentDay() {
    return (laterStarts.isEmpty() ? oldestStart : laterStarts.getLast()).tradingDay();
  }

  /** Returns the first entry whose day is known. */
  long getFirstIndex() {
    return oldestStart.index() + 1;
  }

  /** Returns the day that is open before the entry at {@code index}, and forgets earlier days. */
  int advanceTo(long index) {
    while (!laterStarts.isEmpty() && laterStarts.getFirst().index() < index) {
      oldestStart = laterStarts.removeFirst();
    }
    return oldestStart.tradingDay();
  }
}
