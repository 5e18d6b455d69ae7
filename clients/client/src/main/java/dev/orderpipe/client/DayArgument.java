package dev.orderpipe.client;

import dev.orderpipe.protocol.TradingDays;

/** Checks one trading day argument, and caches its epoch day, because it rarely changes. */
final class DayArgument {
  private final String name;
  private int lastTradingDay = TradingDays.NONE;
  private int lastEpochDay = TradingDays.NONE;

  DayArgument(String name) {
    this.name = name;
  }

  /** Returns the epoch day of {@code tradingDay}. */
  int convertDay(int tradingDay) {
    if (tradingDay != lastTradingDay) {
      if (tradingDay != TradingDays.NONE && !TradingDays.isDate(tradingDay)) {
        throw Arguments.createError(name, TradingDays.OPTIONAL_RULE, tradingDay);
      }
      lastEpochDay = TradingDays.toEpochDay(tradingDay);
      lastTradingDay = tradingDay;
    }
    return lastEpochDay;
  }
}
