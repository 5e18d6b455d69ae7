package dev.orderpipe.protocol;

/**
 * Multiplies a {@linkplain Quantities quantity}, a {@linkplain Prices price} and an instrument's
 * positive multiplier exactly, and rounds once to {@linkplain Money money}.
 */
public final class OrderValues {
  /** The result if the value does not fit 63 bits. */
  public static final long OVERFLOW = -1;

  private static final long HALF_MASK = 0xffff_ffffL;

  private OrderValues() {}

  /** Rounds up, as for what an account pays or reserves. */
  public static long multiplyUp(long quantity, long price, long multiplier) {
    return (quantity | price) >= 0
        ? multiplyWhole(multiplyWhole(quantity, price), multiplier)
        : multiplyFractions(quantity, price, multiplier, true);
  }

  /** Like the other overload, with the multiplier 1. */
  public static long multiplyUp(long quantity, long price) {
    return (quantity | price) >>> (Integer.SIZE - 1) == 0
        ? quantity * price
        : multiplyUp(quantity, price, 1);
  }

  /** Rounds down, as for what an account receives. */
  public static long multiplyDown(long quantity, long price, long multiplier) {
    return (quantity | price) >= 0
        ? multiplyWhole(multiplyWhole(quantity, price), multiplier)
        : multiplyFractions(quantity, price, multiplier, false);
  }

  /** A negative {@code first} is an earlier overflow. */
  private static long multiplyWhole(long first, long second) {
    long product = first * second;
    boolean isSmall = (first | second) >>> (Integer.SIZE - 1) == 0;
    return isSmall || (product >= 0 && Math.multiplyHigh(first, second) == 0) ? product : OVERFLOW;
  }

  private static long multiplyFractions(
      long quantity, long price, long multiplier, boolean roundsUp) {
    long divisor = (quantity < 0 ? 1_000_000L : 1L) * (price < 0 ? 100L : 1L);
    long high = Math.multiplyHigh(quantity & Long.MAX_VALUE, price & Long.MAX_VALUE);
    long low = (quantity & Long.MAX_VALUE) * (price & Long.MAX_VALUE);
    if (high >= divisor) {
      return OVERFLOW;
    }
    // Long division in steps of 32 bits, which suffice because the divisor has at most 27.
    long upper = (high << Integer.SIZE) | (low >>> Integer.SIZE);
    long lower = ((upper % divisor) << Integer.SIZE) | (low & HALF_MASK);
    long whole = multiplyWhole(((upper / divisor) << Integer.SIZE) | (lower / divisor), multiplier);
    long rest = (lower % divisor) * multiplier + (roundsUp ? divisor - 1 : 0);
    long value = whole + rest / divisor;
    return whole < 0 || value < 0 ? OVERFLOW : value;
  }
}
