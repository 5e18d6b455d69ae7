package dev.orderpipe.client;

import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.OrderType;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * An order, as a status query or a list finds it. A packed value has the form of {@link Quantities}
 * or {@link Prices}. The getters of whole units throw an {@link IllegalStateException} for a value
 * that they cannot express.
 *
 * @param sequence the sequence number of the order's decision. A closed order has that of the
 *     request whose ID the query named
 * @param orderDay the trading day with which that was sent, or 0
 * @param decision the reason of the order's decision
 * @param symbol null unless the order is open, like the side, the type and the time in force
 * @param packedPrice the limit of an open order, or 0
 * @param packedFilledQuantity the sum of the order's fills less its busts, or {@link
 *     Result#NOT_STORED}
 * @param packedFilledValue the same sum of quantity times price, without a multiplier
 * @param isNamedByReplace whether the query found the order by the ID of a replace
 * @param packedPendingOpenQuantity that of a pending replace
 * @param packedPendingPrice the limit of a pending replace, or 0 without one
 */
public record OrderState(
    OrderStatus status,
    long sequence,
    int orderDay,
    Reason decision,
    @Nullable String symbol,
    @Nullable Side side,
    long packedPrice,
    long packedOpenQuantity,
    long packedFilledQuantity,
    long packedFilledValue,
    @Nullable OrderType orderType,
    @Nullable TimeInForce timeInForce,
    boolean isNamedByReplace,
    long packedPendingOpenQuantity,
    long packedPendingPrice) {
  /** Creates the state of a day order with a limit, which has no replace. */
  public OrderState(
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
    this(
        status,
        sequence,
        orderDay,
        decision,
        symbol,
        side,
        price,
        openQuantity,
        filledQuantity,
        filledValue,
        status.isOpen() ? OrderType.LIMIT : null,
        status.isOpen() ? TimeInForce.DAY : null,
        /* isNamedByReplace= */ false,
        0,
        0);
  }

  public long price() {
    return Prices.toUnits(packedPrice);
  }

  public long openQuantity() {
    return Quantities.toUnits(packedOpenQuantity);
  }

  /** The result may be {@link Result#NOT_STORED}. */
  public long filledQuantity() {
    return packedFilledQuantity == Result.NOT_STORED
        ? Result.NOT_STORED
        : Quantities.toUnits(packedFilledQuantity);
  }

  public long filledValue() {
    return Prices.toUnits(packedFilledValue);
  }

  public BigDecimal decimalPrice() {
    return Prices.toDecimal(packedPrice);
  }

  public BigDecimal decimalOpenQuantity() {
    return Quantities.toDecimal(packedOpenQuantity);
  }

  /** Returns 0 unless it {@link #hasFillTotals}. */
  public BigDecimal decimalFilledQuantity() {
    return Quantities.toDecimal(hasFillTotals() ? packedFilledQuantity : 0);
  }

  public BigDecimal decimalFilledValue() {
    return Prices.toDecimal(packedFilledValue);
  }

  /** Returns false for a rejected order, and if the totals of its fills are not stored. */
  public boolean hasFillTotals() {
    return packedFilledQuantity != Result.NOT_STORED && status != OrderStatus.REJECTED;
  }

  /** Returns false for an order that is open since an upgrade, and has only its value stored. */
  public boolean hasOpenQuantity() {
    return packedOpenQuantity != 0 || packedPendingPrice != 0 || !status.isOpen();
  }
}
