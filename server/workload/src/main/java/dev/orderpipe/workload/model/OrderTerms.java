package dev.orderpipe.workload.model;

import dev.orderpipe.protocol.Quantities;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** One version of an order. An order holds its current one itself, which saves a cache miss. */
class OrderTerms {
  /** Includes what has filled. */
  long quantity;

  /** 0 for a market order. */
  long limit;

  /** The price at which it is valued. */
  long price;

  int multiplier;

  /** Null unless it is a covering buy. */
  @Nullable BigDecimal credit;

  final void copyTermsFrom(OrderTerms other) {
    quantity = other.quantity;
    limit = other.limit;
    price = other.price;
    multiplier = other.multiplier;
    credit = other.credit;
  }

  final long computeValue(long valuedQuantity) {
    return ExactMath.computeValue(valuedQuantity, price, multiplier, RoundingMode.UP);
  }

  /** Returns the cost of {@code openQuantity}, less any credit. */
  final long computeNetValue(long openQuantity) {
    if (credit == null) {
      return computeValue(openQuantity);
    }
    BigDecimal unitCost = ExactMath.scalePrice(price, multiplier).subtract(credit);
    return ExactMath.toMoney(
        Quantities.toDecimal(openQuantity).multiply(unitCost.max(BigDecimal.ZERO)),
        RoundingMode.UP);
  }
}
