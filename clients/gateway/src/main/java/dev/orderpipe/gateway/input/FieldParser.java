package dev.orderpipe.gateway.input;

import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.record.Side;
import java.util.Locale;

/** Parses textual fields. Every error is an {@link IllegalArgumentException} naming the field. */
public final class FieldParser {

  private FieldParser() {}

  public static long parsePositiveLong(String name, CharSequence text) {
    return parsePositive(name, text, Long.MAX_VALUE);
  }

  public static int parsePositiveInt(String name, String text) {
    return (int) parsePositive(name, text, Integer.MAX_VALUE);
  }

  public static int parseTradingDay(String name, String text) {
    return parsePositiveInt(name, text);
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

  private static long parsePositive(String name, CharSequence text, long max) {
    long value = parseIntegerOrZero(text);
    if (value < 1 || value > max) {
      throw new IllegalArgumentException(
          name + " must be an integer from 1 to " + max + ", but is '" + text + "'");
    }
    return value;
  }

  /** FIX quantities are decimal numbers, so "10.0" is an integer. */
  private static long parseIntegerOrZero(CharSequence text) {
    int end = 0;
    while (end < text.length() && text.charAt(end) >= '0' && text.charAt(end) <= '9') {
      end++;
    }
    for (int index = end; index < text.length(); index++) {
      if (text.charAt(index) != (index == end ? '.' : '0')) {
        return 0;
      }
    }
    try {
      return Long.parseLong(text, 0, end, 10);
    } catch (NumberFormatException _) {
      return 0;
    }
  }
}
