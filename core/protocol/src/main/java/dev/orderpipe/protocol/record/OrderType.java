package dev.orderpipe.protocol.record;

/** Whether an order has a price. */
public enum OrderType {
  LIMIT(0),
  MARKET(1);

  private static final OrderType[] BY_VALUE = values();

  private final short value;

  OrderType(int value) {
    this.value = (short) value;
  }

  public static OrderType get(int value) {
    return BY_VALUE[value];
  }

  /** Returns the logged code, like the enums that are generated from the schemas. */
  public short value() {
    return value;
  }
}
