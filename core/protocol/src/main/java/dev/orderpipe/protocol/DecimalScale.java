package dev.orderpipe.protocol;

import java.math.BigDecimal;
import java.util.regex.Pattern;

/**
 * The 64-bit form of a non-negative number with up to six decimals. A non-negative {@code long}
 * counts whole units of the scale. Only a number that needs more decimals has the sign bit, and its
 * other bits count millionths. So equal numbers have equal forms.
 *
 * @param unitDecimals the decimals of the unit: 0 for shares, and 4 for money
 * @param unitMillionths the millionths in one unit
 */
record DecimalScale(int unitDecimals, long unitMillionths) {
  static final int MAX_DECIMALS = 6;

  /** No text of this length overflows as a count of millionths. */
  private static final int MAX_SHORT_LENGTH = 12;

  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?([0-9]{1,32}(\\.[0-9]{0,32})?|\\.[0-9]{1,32})");

  /** Parses a plain decimal number of any sign. */
  static BigDecimal parseDecimal(CharSequence text) {
    if (!DECIMAL.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a plain decimal number such as 1234.50");
    }
    return new BigDecimal(text.toString());
  }

  /** Returns the millionths in {@code text}, or -1 unless it is short, unsigned and valid. */
  static long parseShortMillionths(CharSequence text) {
    int pointIndex = text.length() - 1;
    while (pointIndex >= 0 && text.charAt(pointIndex) != '.') {
      pointIndex--;
    }
    int decimalCount = pointIndex < 0 ? 0 : text.length() - pointIndex - 1;
    if (text.isEmpty()
        || text.length() > MAX_SHORT_LENGTH
        || pointIndex == 0
        || decimalCount > MAX_DECIMALS) {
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
    for (; decimalCount < MAX_DECIMALS; decimalCount++) {
      value *= 10;
    }
    return value;
  }

  long parse(CharSequence text) {
    long millionths = parseShortMillionths(text);
    return millionths >= 0 ? fromMillionths(millionths) : fromDecimal(parseDecimal(text));
  }

  long fromDecimal(BigDecimal number) {
    if (number.signum() < 0) {
      throw new IllegalArgumentException(number + " is negative");
    }
    int decimalCount =
        number.scale() <= unitDecimals ? unitDecimals : number.stripTrailingZeros().scale();
    if (decimalCount > MAX_DECIMALS) {
      throw new IllegalArgumentException(number + " has more than " + MAX_DECIMALS + " decimals");
    }
    boolean isFractional = decimalCount > unitDecimals;
    long signBit = isFractional ? Long.MIN_VALUE : 0;
    try {
      return signBit
          | number.scaleByPowerOfTen(isFractional ? MAX_DECIMALS : unitDecimals).longValueExact();
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException(
          number + " exceeds the maximum of " + format(signBit | Long.MAX_VALUE), e);
    }
  }

  BigDecimal toDecimal(long value) {
    if (value >= 0) {
      return BigDecimal.valueOf(value, unitDecimals);
    }
    return BigDecimal.valueOf(value & Long.MAX_VALUE, MAX_DECIMALS).stripTrailingZeros();
  }

  String format(long value) {
    return toDecimal(value).toPlainString();
  }

  long fromMillionths(long millionths) {
    return millionths % unitMillionths == 0
        ? millionths / unitMillionths
        : millionths | Long.MIN_VALUE;
  }

  long toMillionths(long value) {
    if (value < 0) {
      return value & Long.MAX_VALUE;
    }
    return value > Long.MAX_VALUE / unitMillionths ? -1 : value * unitMillionths;
  }

  boolean isValid(long value) {
    return value >= 0 || (value & Long.MAX_VALUE) % unitMillionths != 0;
  }

  int compare(long first, long second) {
    // A whole value that overflows becomes -1, which exceeds every fractional one.
    return (first ^ second) >= 0
        ? Long.compare(first, second)
        : Long.compareUnsigned(toMillionths(first), toMillionths(second));
  }

  long toUnits(long value, String name) {
    if (value < 0) {
      throw new IllegalStateException(
          "the %s %s has more than %d decimals; use the getter that returns a BigDecimal"
              .formatted(name, format(value), unitDecimals));
    }
    return value;
  }
}
