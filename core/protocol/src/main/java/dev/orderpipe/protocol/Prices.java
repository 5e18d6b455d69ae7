package dev.orderpipe.protocol;

import java.math.BigDecimal;

/**
 * Conversions of a price, which has up to six decimals. A non-negative {@code long} counts units of
 * 0.0001. Only a price that needs more decimals has the sign bit, and its other bits count
 * millionths. So equal values are equal {@code long}s, but only {@link #compare} orders them.
 */
public final class Prices {
  private static final DecimalScale SCALE = new DecimalScale(Money.DECIMALS, 100);

  private Prices() {}

  /**
   * Parses a plain decimal number, and allocates nothing for a short one.
   *
   * @throws IllegalArgumentException if {@code text} is not one, or as {@link #fromDecimal}
   */
  public static long parse(CharSequence text) {
    return SCALE.parse(text);
  }

  /**
   * Converts {@code price} without rounding.
   *
   * @throws IllegalArgumentException if it is negative, too large, or has over 6 decimals
   */
  public static long fromDecimal(BigDecimal price) {
    return SCALE.fromDecimal(price);
  }

  public static BigDecimal toDecimal(long price) {
    return SCALE.toDecimal(price);
  }

  /** Formats with four decimals, or with more if it needs them. */
  public static String format(long price) {
    return SCALE.format(price);
  }

  /** {@code millionths} must not be negative. */
  public static long fromMillionths(long millionths) {
    return SCALE.fromMillionths(millionths);
  }

  /** Returns -1 if the result does not fit 63 bits. */
  public static long toMillionths(long price) {
    return SCALE.toMillionths(price);
  }

  /**
   * Returns the count of units of 0.0001.
   *
   * @throws IllegalStateException if that is not an integer
   */
  public static long toUnits(long price) {
    return SCALE.toUnits(price, "price");
  }

  /** Returns whether {@code price} is the form of some number. */
  public static boolean isValid(long price) {
    return SCALE.isValid(price);
  }

  public static int compare(long first, long second) {
    return SCALE.compare(first, second);
  }
}
