package dev.orderpipe.protocol;

import java.math.BigDecimal;

/** Conversions of money, which is a 64-bit count of 0.0001. */
public final class Money {
  public static final int DECIMALS = 4;

  /** The count that represents 1.0000. */
  public static final long UNIT = 10_000;

  private static final long MILLIONTHS_PER_COUNT = 100;

  private Money() {}

  /**
   * Parses a plain decimal number such as {@code 412.50}.
   *
   * @throws IllegalArgumentException if {@code text} is not one, or is not exactly representable
   */
  public static long parse(String text) {
    return parseCharacters(text);
  }

  /** Like {@link #parse}, and allocates nothing for a short unsigned number. */
  public static long parseCharacters(CharSequence text) {
    long millionths = DecimalScale.parseShortMillionths(text);
    return millionths >= 0 && millionths % MILLIONTHS_PER_COUNT == 0
        ? millionths / MILLIONTHS_PER_COUNT
        : fromDecimal(DecimalScale.parseDecimal(text));
  }

  /**
   * Converts {@code value} without rounding.
   *
   * @throws IllegalArgumentException if it has over 4 decimals or does not fit 64 bits
   */
  public static long fromDecimal(BigDecimal value) {
    if (value.scale() > DECIMALS && value.stripTrailingZeros().scale() > DECIMALS) {
      throw new IllegalArgumentException(value + " has more than " + DECIMALS + " decimals");
    }
    try {
      return value.scaleByPowerOfTen(DECIMALS).longValueExact();
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException(
          value + " exceeds the maximum of " + format(Long.MAX_VALUE), e);
    }
  }

  public static BigDecimal toDecimal(long money) {
    return BigDecimal.valueOf(money, DECIMALS);
  }

  /** Formats with exactly four decimals. */
  public static String format(long money) {
    return toDecimal(money).toPlainString();
  }
}
