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
 * @param filledQuantity the sum of the current day's fills of the order, or 0 if it is not stored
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
  /** Returns false if {@code filledQuantity} is 0 although the order may have fills. */
  public boolean hasFillTotals() {
    return filledQuantity > 0
        || switch (status) {
          case OPEN, FILLED, CANCELLED -> true;
          case PARTIALLY_FILLED, REJECTED, CLOSED -> false;
        };
  }

  /** Returns false for an order that is open since an upgrade, and has only its value stored. */
  public boolean hasOpenQuantity() {
    return openQuantity > 0
        || (status != OrderStatus.OPEN && status != OrderStatus.PARTIALLY_FILLED);
  }
}
