package dev.orderpipe.gateway.input;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.TradingDays;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Parses textual fields. Every error is an {@link IllegalArgumentException} naming the field. */
public final class FieldParser {
  private FieldParser() {}

  /** Returns the {@linkplain AccountIds ID} of a positive number or a name. */
  public static long parseAccount(String name, CharSequence text) {
    return checkPositive(name, text, parseValue(name, text, AccountIds::parse));
  }

  /** Returns a value of {@link Quantities}, which may be 0. */
  public static long parseQuantity(String name, CharSequence text) {
    return parseValue(name, text, Quantities::parse);
  }

  public static long parsePositiveQuantity(String name, CharSequence text) {
    return checkPositive(name, text, parseQuantity(name, text));
  }

  /** Returns a value of {@link Prices}. */
  public static long parsePositivePrice(String name, CharSequence text) {
    return checkPositive(name, text, parseValue(name, text, Prices::parse));
  }

  /** Returns a count of 0.0001, which may be 0. */
  public static long parseMoney(String name, CharSequence text) {
    long money = parseValue(name, text, Money::parseCharacters);
    if (money < 0) {
      throw new IllegalArgumentException(name + " must not be negative, but is " + text);
    }
    return money;
  }

  public static long parsePositiveMoney(String name, CharSequence text) {
    return checkPositive(name, text, Math.max(0, parseValue(name, text, Money::parseCharacters)));
  }

  /** Parses a date as yyyymmdd, or the 0 with which a result describes an undated request. */
  public static int parseTradingDay(String name, String text) {
    long day = parseOrZero(text, Quantities::parse);
    if (!TradingDays.isDate(day) && !text.equals("0")) {
      throw new IllegalArgumentException(
          name + " must be " + TradingDays.OPTIONAL_RULE + ", but is '" + text + "'");
    }
    return (int) day;
  }

  /** Returns the one of {@code choices} whose name is {@code text}, in any letter case. */
  public static <T extends Enum<T>> T parseConstant(String name, String text, List<T> choices) {
    for (T choice : choices) {
      if (formatConstant(choice).equals(text.toLowerCase(Locale.ROOT))) {
        return choice;
      }
    }
    String names =
        choices.stream().map(FieldParser::formatConstant).collect(Collectors.joining(", "));
    throw new IllegalArgumentException(
        name + " must be one of " + names + ", but is '" + text + "'");
  }

  public static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** Returns 0 if {@code parser} rejects {@code text}. */
  public static long parseOrZero(CharSequence text, ToLongFunction<CharSequence> parser) {
    try {
      return parser.applyAsLong(text);
    } catch (IllegalArgumentException _) {
      return 0;
    }
  }

  private static long parseValue(
      String name, CharSequence text, ToLongFunction<CharSequence> parser) {
    try {
      return parser.applyAsLong(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(name + ": " + e.getMessage(), e);
    }
  }

  /** A negative {@code value} is a name or a fraction, and so counts as positive. */
  private static long checkPositive(String name, CharSequence text, long value) {
    if (value == 0) {
      throw new IllegalArgumentException(name + " must be positive, but is " + text);
    }
    return value;
  }
}
