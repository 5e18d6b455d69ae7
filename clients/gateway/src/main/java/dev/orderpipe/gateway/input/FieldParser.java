package dev.orderpipe.gateway.input;

import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.record.Side;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses textual fields. Every error is an {@link IllegalArgumentException} naming the field. */
public final class FieldParser {
  /** FIX quantities are decimal numbers, so "10.0" is an integer. */
  private static final Pattern POSITIVE_INTEGER = Pattern.compile("0*([1-9][0-9]{0,18})(\\.0*)?");

  private FieldParser() {}

  public static long parsePositiveLong(String name, String text) {
    return parsePositive(name, text, Long.MAX_VALUE);
  }

  public static int parsePositiveInt(String name, String text) {
    return (int) parsePositive(name, text, Integer.MAX_VALUE);
  }

  public static long parsePositiveMoney(String name, String text) {
    long money;
    try {
      money = Money.parse(text);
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

  private static long parsePositive(String name, String text, long max) {
    Matcher matcher = POSITIVE_INTEGER.matcher(text);
    long value = matcher.matches() ? Long.parseUnsignedLong(matcher.group(1)) : 0;
    if (value < 1 || value > max) {
      throw new IllegalArgumentException(
          name + " must be an integer from 1 to " + max + ", but is '" + text + "'");
    }
    return value;
  }
}
