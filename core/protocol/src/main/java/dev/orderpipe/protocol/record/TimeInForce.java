package dev.orderpipe.protocol.record;

/**
 * How long an order stays open: for its day, until it is cancelled, or until the venue cancels it.
 */
public enum TimeInForce {
  DAY(0),
  GTC(1),
  IOC(2);

  private static final TimeInForce[] BY_VALUE = values();

  private final short value;

  TimeInForce(int value) {
    this.value = (short) value;
  }

  public static TimeInForce get(int value) {
    return BY_VALUE[value];
  }

  /** Returns the logged code, like the enums that are generated from the schemas. */
  public short value() {
    return value;
  }
}
