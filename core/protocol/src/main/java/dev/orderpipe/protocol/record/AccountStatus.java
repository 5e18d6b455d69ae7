package dev.orderpipe.protocol.record;

/** Which orders an account may send. */
public enum AccountStatus {
  ACTIVE(0),
  CLOSING_ONLY(1),
  CLOSED(2);

  private static final AccountStatus[] BY_VALUE = values();

  private final short value;

  AccountStatus(int value) {
    this.value = (short) value;
  }

  public static AccountStatus get(int value) {
    return BY_VALUE[value];
  }

  /** Returns the logged code, like the enums that are generated from the schemas. */
  public short value() {
    return value;
  }
}
