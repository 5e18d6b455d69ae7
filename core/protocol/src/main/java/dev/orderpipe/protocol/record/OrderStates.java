package dev.orderpipe.protocol.record;

/** Special values of an {@code OrderState}. */
public final class OrderStates {
  /** The {@code filledValue} of an order that is known to have no fill, whatever its status. */
  public static final long NO_FILLS = -1;

  private OrderStates() {}
}
