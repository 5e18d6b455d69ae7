package dev.orderpipe.protocol;

/**
 * The last {@code EndOfDay} record of a partition that took effect.
 *
 * @param number counts from 1
 * @param epochDay the day that was current then
 */
public record LastEndOfDay(int number, int epochDay, long sequence, long timestampMicros) {
  public static final LastEndOfDay NONE = new LastEndOfDay(0, TradingDays.NONE, 0, 0);
}
