package dev.orderpipe.protocol;

import java.math.BigDecimal;
import java.util.regex.Pattern;

/** Conversions of money, which is a 64-bit count of 0.0001. */
public final class Money {
  public static final int DECIMALS = 4;

  /** The count that represents 1.0000. */
  public static final long UNIT = 10_000;

  /** No text of this length overflows. */
  private static final int MAX_SHORT_LENGTH = 14;

  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?([0-9]{1,32}(\\.[0-9]{0,32})?|\\.[0-9]{1,32})");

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
    long value = parseShortUnsigned(text);
    if (value >= 0) {
      return value;
    }
    if (!DECIMAL.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a plain decimal number such as 1234.50");
    }
    return fromDecimal(new BigDecimal(text.toString()));
  }

  /** Returns -1 unless {@code text} has the common form, which needs no {@link BigDecimal}. */
  private static long parseShortUnsigned(CharSequence text) {
    int pointIndex = text.length() - 1;
    while (pointIndex >= 0 && text.charAt(pointIndex) != '.') {
      pointIndex--;
    }
    int decimalCount = pointIndex < 0 ? 0 : text.length() - pointIndex - 1;
    if (text.isEmpty()
        || text.length() > MAX_SHORT_LENGTH
        || pointIndex == 0
        || decimalCount > DECIMALS) {
      return -1;
    }
    long value = 0;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character >= '0' && character <= '9') {
        value = 10 * value + (character - '0');
      } else if (index != pointIndex) {
        return -1;
      }
    }
    for (; decimalCount < DECIMALS; decimalCount++) {
      value *= 10;
    }
    return value;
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
