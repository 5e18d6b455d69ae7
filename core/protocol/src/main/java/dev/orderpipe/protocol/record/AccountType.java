package dev.orderpipe.protocol.record;

/** Whether an account has a limit on its exposure, or cash and positions. */
public enum AccountType {
  CREDIT(0),
  CASH(1);

  private static final AccountType[] BY_VALUE = values();

  private final short value;

  AccountType(int value) {
    this.value = (short) value;
  }

  public static AccountType get(int value) {
    return BY_VALUE[value];
  }

  /** Returns the logged code, like the enums that are generated from the schemas. */
  public short value() {
    return value;
  }
}
