package dev.orderpipe.protocol;

import java.math.BigDecimal;

/**
 * Conversions of a quantity, which has up to six decimals. A non-negative {@code long} counts whole
 * shares. Only a quantity that needs more decimals has the sign bit, and its other bits count
 * millionths. So equal values are equal {@code long}s, but only {@link #compare} orders them.
 */
public final class Quantities {
  private static final DecimalScale SCALE = new DecimalScale(0, 1_000_000);

  private Quantities() {}

  /**
   * Parses a plain decimal number, and allocates nothing for a short one.
   *
   * @throws IllegalArgumentException if {@code text} is not one, or as {@link #fromDecimal}
   */
  public static long parse(CharSequence text) {
    return SCALE.parse(text);
  }

  /**
   * Converts {@code quantity} without rounding.
   *
   * @throws IllegalArgumentException if it is negative, too large, or has over 6 decimals
   */
  public static long fromDecimal(BigDecimal quantity) {
    return SCALE.fromDecimal(quantity);
  }

  public static BigDecimal toDecimal(long quantity) {
    return SCALE.toDecimal(quantity);
  }

  /** Formats with no trailing zero in the decimals. */
  public static String format(long quantity) {
    return SCALE.format(quantity);
  }

  /** {@code millionths} must not be negative. */
  public static long fromMillionths(long millionths) {
    return SCALE.fromMillionths(millionths);
  }

  /** Returns -1 if the result does not fit 63 bits. */
  public static long toMillionths(long quantity) {
    return SCALE.toMillionths(quantity);
  }

  /**
   * Returns the count of whole shares.
   *
   * @throws IllegalStateException if that is not an integer
   */
  public static long toUnits(long quantity) {
    return SCALE.toUnits(quantity, "quantity");
  }

  /** Returns whether {@code quantity} is the form of some number. */
  public static boolean isValid(long quantity) {
    return SCALE.isValid(quantity);
  }

  public static int compare(long first, long second) {
    return SCALE.compare(first, second);
  }
}
