package dev.orderpipe.protocol;

import java.util.Locale;

/** What has become of an order. */
public enum OrderStatus {
  OPEN(1),
  PARTIALLY_FILLED(2),
  /** A fill took its last open quantity. */
  FILLED(3),
  CANCELLED(4),
  REJECTED(5),
  /** It was accepted and is not open, and the cause is no longer stored. */
  CLOSED(6),
  /** It is open, and the venue has yet to answer a cancel or a recall. */
  PENDING_CANCEL(7),
  PENDING_REPLACE(8);

  private static final OrderStatus[] VALUES = values();

  private final byte code;

  OrderStatus(int code) {
    this.code = (byte) code;
  }

  public static OrderStatus fromCode(byte code) {
    for (OrderStatus status : VALUES) {
      if (status.code == code) {
        return status;
      }
    }
    throw new IllegalArgumentException("code " + code + " is not an order status");
  }

  public boolean isOpen() {
    return this == OPEN
        || this == PARTIALLY_FILLED
        || this == PENDING_CANCEL
        || this == PENDING_REPLACE;
  }

  public byte code() {
    return code;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
