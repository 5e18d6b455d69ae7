package dev.orderpipe.migration.record;

/** What has become of an order. */
public enum OrderStatus {
  OPEN(1),
  PARTIALLY_FILLED(2),
  /** A fill took its last open quantity. */
  FILLED(3),
  CANCELLED(4),
  REJECTED(5),
  /** It was accepted and is not open, and the cause is no longer stored. */
  CLOSED(6);

  private final byte code;

  OrderStatus(int code) {
    this.code = (byte) code;
  }

  public byte code() {
    return code;
  }
}
