package dev.orderpipe.gateway.input;

import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.Side;
import java.util.Locale;

/** Parses textual fields. Every error is an {@link IllegalArgumentException} naming the field. */
public final class FieldParser {

  private FieldParser() {}

  public static long parsePositiveLong(String name, CharSequence text) {
    long value = parseIntegerOrZero(text);
    if (value < 1) {
      throw new IllegalArgumentException(
          name + " must be an integer from 1 to " + Long.MAX_VALUE + ", but is '" + text + "'");
    }
    return value;
  }

  /** Parses a date as yyyymmdd, or the 0 with which a result describes an undated request. */
  public static int parseTradingDay(String name, String text) {
    long day = parseIntegerOrZero(text);
    if (!TradingDays.isDate(day) && !text.equals("0")) {
      throw new IllegalArgumentException(
          name + " must be " + TradingDays.OPTIONAL_RULE + ", but is '" + text + "'");
    }
    return (int) day;
  }

  public static long parsePositiveMoney(String name, CharSequence text) {
    long money;
    try {
      money = Money.parseCharacters(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(name + ": " + e.getMessage(), e);
    }
    if (money <= 0) {
      throw new IllegalArgumentException(name + " must be positive, but is " + text);
    }
    return money;
  }

  public static Side parseSide(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "buy" -> Side.BUY;
      case "sell" -> Side.SELL;
      default ->
          throw new IllegalArgumentException("side must be buy or sell, but is '" + text + "'");
    };
  }

  /** FIX quantities are decimal numbers, so "10.0" is an integer. */
  private static long parseIntegerOrZero(CharSequence text) {
    long value = 0;
    int end = 0;
    for (; end < text.length() && text.charAt(end) >= '0' && text.charAt(end) <= '9'; end++) {
      long product = 10 * value + (text.charAt(end) - '0');
      if (value > Long.MAX_VALUE / 10 || product < 0) {
        return 0;
      }
      value = product;
    }
    for (int index = end; index < text.length(); index++) {
      if (text.charAt(index) != (index == end ? '.' : '0')) {
        return 0;
      }
    }
    return value;
  }
}
