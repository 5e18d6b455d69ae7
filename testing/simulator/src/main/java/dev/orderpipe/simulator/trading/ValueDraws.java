package dev.orderpipe.simulator.trading;

import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.simulator.cluster.Draws;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Quantities, prices and amounts for one seed. Small ranges make values equal, so that requests
 * meet limits exactly. Some seeds add fractions, and some add values near the 64-bit limits.
 */
final class ValueDraws {
  private static final long MILLION = 1_000_000;

  private final RandomGenerator random;
  private final int maxQuantity;
  private final int maxPrice;
  private final double fractionShare;
  private final double extremeShare;

  ValueDraws(RandomGenerator random) {
    this.random = random;
    maxQuantity = Draws.drawLogUniform(random, 2, 100);
    maxPrice = Draws.drawLogUniform(random, 2, 30);
    fractionShare = random.nextBoolean() ? 0 : random.nextDouble();
    extremeShare = random.nextInt(4) == 0 ? random.nextDouble(0.2) : 0;
  }

  long drawQuantity() {
    if (isExtreme()) {
      return random.nextBoolean() ? drawExtreme() : Quantities.fromMillionths(drawExtreme());
    }
    return Quantities.fromMillionths(drawMillionths(maxQuantity));
  }

  long drawPrice() {
    if (isExtreme()) {
      return random.nextBoolean() ? drawExtreme() : Prices.fromMillionths(drawExtreme());
    }
    return Prices.fromMillionths(drawMillionths(maxPrice));
  }

  /** Returns up to the value of {@code orderCount} of the largest ordinary orders. */
  long drawAmount(int orderCount) {
    return isExtreme()
        ? drawExtreme()
        : Money.UNIT * random.nextLong(1, (long) orderCount * maxQuantity * maxPrice + 1);
  }

  long drawWholeQuantity() {
    return random.nextInt(1, maxQuantity + 1);
  }

  int drawMultiplier() {
    return isExtreme()
        ? Limits.MAX_MULTIPLIER
        : Draws.drawElement(random, List.of(1, 1, 1, 2, 3, 100));
  }

  private long drawMillionths(int maxUnits) {
    return random.nextDouble() < fractionShare
        ? random.nextLong(1, maxUnits * MILLION)
        : MILLION * random.nextInt(1, maxUnits + 1);
  }

  private boolean isExtreme() {
    return random.nextDouble() < extremeShare;
  }

  private long drawExtreme() {
    return switch (random.nextInt(5)) {
      case 0 -> Long.MAX_VALUE - random.nextInt(3);
      case 1 -> Long.MAX_VALUE / MILLION + random.nextInt(-1, 2);
      case 2 -> random.nextInt(1, 3);
      default -> Math.max(1, random.nextLong() >>> random.nextInt(1, Long.SIZE));
    };
  }
}
