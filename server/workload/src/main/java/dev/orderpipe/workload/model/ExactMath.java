package dev.orderpipe.workload.model;

import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * Arithmetic on the forms of {@link Quantities} and {@link Prices}. Whole units take a shortcut,
 * and all else is a {@link BigDecimal}. A result that does not fit throws {@link
 * ArithmeticException}.
 */
final class ExactMath {
  static final int MAX_DECIMALS = 6;
  static final int BASIS_POINT_DECIMALS = 4;
  private static final long BASIS_POINTS = 10_000;

  private ExactMath() {}

  static long addQuantities(long first, long second) {
    return (first | second) >= 0
        ? Math.addExact(first, second)
        : toQuantity(Quantities.toDecimal(first).add(Quantities.toDecimal(second)));
  }

  /** Returns {@code max(0, first - second)}. */
  static long subtractQuantities(long first, long second) {
    return (first | second) >= 0
        ? Math.max(0, first - second)
        : toQuantity(
            Quantities.toDecimal(first)
                .subtract(Quantities.toDecimal(second))
                .max(BigDecimal.ZERO));
  }

  static boolean isGreaterQuantity(long first, long second) {
    return (first | second) >= 0
        ? first > second
        : Quantities.toDecimal(first).compareTo(Quantities.toDecimal(second)) > 0;
  }

  static long minQuantity(long first, long second) {
    return isGreaterQuantity(first, second) ? second : first;
  }

  static long maxQuantity(long first, long second) {
    return isGreaterQuantity(first, second) ? first : second;
  }

  static long maxPrice(long first, long second) {
    if ((first | second) >= 0) {
      return Math.max(first, second);
    }
    return Prices.toDecimal(first).compareTo(Prices.toDecimal(second)) > 0 ? first : second;
  }

  /** Returns {@code quantity} if a position can hold it. */
  static long checkPosition(long quantity) {
    if (quantity > Long.MAX_VALUE / 1_000_000) {
      throw new ArithmeticException("the position does not fit 64 bits of millionths");
    }
    return quantity;
  }

  static long computeValue(long quantity, long price, int multiplier, RoundingMode rounding) {
    if ((quantity | price) >= 0) {
      return Math.multiplyExact(Math.multiplyExact(quantity, price), multiplier);
    }
    return toMoney(
        Quantities.toDecimal(quantity).multiply(scalePrice(price, multiplier)), rounding);
  }

  static BigDecimal scalePrice(long price, int multiplier) {
    return Prices.toDecimal(price).multiply(BigDecimal.valueOf(multiplier));
  }

  static long toMoney(BigDecimal amount, RoundingMode rounding) {
    return amount
        .setScale(Money.DECIMALS, rounding)
        .movePointRight(Money.DECIMALS)
        .longValueExact();
  }

  /** Returns {@code amount * partQuantity / wholeQuantity}, rounded down. */
  static long scaleAmount(long amount, long partQuantity, long wholeQuantity) {
    return BigDecimal.valueOf(amount)
        .multiply(Quantities.toDecimal(partQuantity))
        .divide(Quantities.toDecimal(wholeQuantity), 0, RoundingMode.DOWN)
        .longValueExact();
  }

  /** Returns {@code reference * (1 + collar)}, rounded up. */
  static long computeCollarEdge(long reference, int collarBasisPoints) {
    return toPrice(
        Prices.toDecimal(reference)
            .multiply(BigDecimal.valueOf(BASIS_POINTS + collarBasisPoints, BASIS_POINT_DECIMALS))
            .setScale(MAX_DECIMALS, RoundingMode.UP));
  }

  static void checkScaledPrice(long price, int multiplier) {
    if (price >>> Integer.SIZE != 0) {
      toPrice(scalePrice(price, multiplier));
    }
  }

  static boolean isWithinCollar(long price, long reference, int collarBasisPoints) {
    if (((price | reference) >>> Integer.SIZE) == 0) {
      return Math.abs(price - reference) * BASIS_POINTS <= reference * collarBasisPoints;
    }
    BigDecimal center = Prices.toDecimal(reference);
    BigDecimal width = center.multiply(BigDecimal.valueOf(collarBasisPoints, BASIS_POINT_DECIMALS));
    return Prices.toDecimal(price).subtract(center).abs().compareTo(width) <= 0;
  }

  private static long toPrice(BigDecimal price) {
    try {
      return Prices.fromDecimal(price);
    } catch (IllegalArgumentException e) {
      throw new ArithmeticException(e.getMessage());
    }
  }

  private static long toQuantity(BigDecimal quantity) {
    try {
      return Quantities.fromDecimal(quantity);
    } catch (IllegalArgumentException e) {
      throw new ArithmeticException(e.getMessage());
    }
  }
}
