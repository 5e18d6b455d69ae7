package dev.orderpipe.control.state;

import java.nio.ByteBuffer;

/** The current trading day, counted from 1. Start times are batch timestamps. */
public record TradingDay(int number, long startMicros, long previousStartMicros) {
  static TradingDay createFirst(long startMicros) {
    return new TradingDay(1, startMicros, 0);
  }

  static TradingDay readFrom(ByteBuffer input) {
    return new TradingDay(input.getInt(), input.getLong(), input.getLong());
  }

  /** Start times never decrease, although the clocks of successive leaders may differ. */
  TradingDay createNext(long timestampMicros) {
    return new TradingDay(number + 1, Math.max(timestampMicros, startMicros), startMicros);
  }

  void writeTo(ByteBuffer output) {
    output.putInt(number).putLong(startMicros).putLong(previousStartMicros);
  }
}
