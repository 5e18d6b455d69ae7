package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.OrderValues;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;

/** Exact arithmetic on the forms of {@link Quantities} and {@link Prices}, without allocation. */
final class Decimals {
  /** The result of an operation that overflows. No valid price or quantity has this encoding. */
  static final long INVALID = Long.MIN_VALUE;

  static final long MILLIONTHS_PER_SHARE = 1_000_000;
  static final long MILLIONTHS_PER_MONEY_UNIT = 100;

  private Decimals() {}

  static long addQuantities(long first, long second) {
    if ((first | second) >= 0) {
      return first + second < 0 ? INVALID : first + second;
    }
    long sum = addMillionths(Quantities.toMillionths(first), Quantities.toMillionths(second));
    return sum < 0 ? INVALID : Quantities.fromMillionths(sum);
  }

  /** Returns at least 0. */
  static long subtractQuantities(long first, long second) {
    if ((first | second) >= 0) {
      return Math.max(0, first - second);
    }
    if (Quantities.compare(first, second) <= 0) {
      return 0;
    }
    long millionths = Quantities.toMillionths(first);
    return millionths < 0
        ? INVALID
        : Quantities.fromMillionths(millionths - Quantities.toMillionths(second));
  }

  static long selectLargerQuantity(long first, long second) {
    return Quantities.compare(first, second) >= 0 ? first : second;
  }

  static long selectSmallerQuantity(long first, long second) {
    return Quantities.compare(first, second) <= 0 ? first : second;
  }

  static long addPrices(long first, long second) {
    if ((first | second) >= 0) {
      return first + second < 0 ? INVALID : first + second;
    }
    long sum = addMillionths(Prices.toMillionths(first), Prices.toMillionths(second));
    return sum < 0 ? INVALID : Prices.fromMillionths(sum);
  }

  /** Returns at least 0. */
  static long subtractPrices(long first, long second) {
    if ((first | second) >= 0) {
      return Math.max(0, first - second);
    }
    if (Prices.compare(first, second) <= 0) {
      return 0;
    }
    long millionths = Prices.toMillionths(first);
    return millionths < 0
        ? INVALID
        : Prices.fromMillionths(millionths - Prices.toMillionths(second));
  }

  /** Returns the product in the form of a price, rounded up to six decimals. */
  static long multiplyPrice(long price, long quantity) {
    if ((price | quantity) >= 0) {
      long product = OrderValues.multiplyUp(quantity, price);
      return product < 0 ? INVALID : product;
    }
    long millionths = OrderValues.multiplyUp(quantity, price, MILLIONTHS_PER_MONEY_UNIT);
    return millionths < 0 ? INVALID : Prices.fromMillionths(millionths);
  }

  /**
   * Returns {@code value * numerator / denominator}, rounded down, or -1 if that does not fit 63
   * bits. No argument is negative, and {@code denominator} is not 0.
   */
  static long scaleDown(long value, long numerator, long denominator) {
    long high = Math.multiplyHigh(value, numerator);
    long low = value * numerator;
    if (high == 0 && low >= 0) {
      return low / denominator;
    }
    if (high >= denominator) {
      return -1;
    }
    // Long division by bits: high holds the remainder, and low gains the quotient.
    for (int i = 0; i < Long.SIZE; i++) {
      high = (high << 1) | (low >>> (Long.SIZE - 1));
      low <<= 1;
      if (Long.compareUnsigned(high, denominator) >= 0) {
        high -= denominator;
        low |= 1;
      }
    }
    return Math.max(low, -1);
  }

  /** A negative argument or result stands for an overflow. */
  static long addMillionths(long first, long second) {
    return (first | second) < 0 ? -1 : first + second;
  }
}
