package dev.orderpipe.client;

import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.Side;
import org.jspecify.annotations.Nullable;

/**
 * The answer to an order status query.
 *
 * @param sequence the sequence number of the order's decision
 * @param orderDay the trading day with which the order was sent, or 0
 * @param decision the reason of that decision
 * @param symbol null unless the order is open
 * @param side null unless the order is open
 * @param price 0 unless the order is open
 * @param filledQuantity the sum of the order's fills, or {@link Result#NOT_STORED}
 * @param filledValue the sum of quantity times price over the same fills
 */
public record OrderState(
    OrderStatus status,
    long sequence,
    int orderDay,
    Reason decision,
    @Nullable String symbol,
    @Nullable Side side,
    long price,
    long openQuantity,
    long filledQuantity,
    long filledValue) {
  /** Returns false for a rejected order, and if the totals of its fills are not stored. */
  public boolean hasFillTotals() {
    return filledQuantity != Result.NOT_STORED && status != OrderStatus.REJECTED;
  }

  /** Returns false for an order that is open since an upgrade, and has only its value stored. */
  public boolean hasOpenQuantity() {
    return openQuantity > 0
        || (status != OrderStatus.OPEN && status != OrderStatus.PARTIALLY_FILLED);
  }
}
