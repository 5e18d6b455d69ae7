package dev.orderpipe.migration.record;

/** The reasons that the stages of a release gave. Their codes have kept their meanings. */
public enum LegacyReason {
  OK(1),
  INSUFFICIENT_FUNDS(2),
  OVERFLOW(3),
  UNKNOWN_ACCOUNT(4),
  UNKNOWN_ORDER(5),
  ID_CONFLICT(6),
  TOO_MANY_OPEN_ORDERS(7),
  DAY_CLOSED(8),
  MALFORMED(9),
  NOT_PERMITTED(10),
  KILL_SWITCH(11),
  QUANTITY_LIMIT(12),
  VALUE_LIMIT(13),
  NOT_FOUND(14),
  LATE_FILL(15),
  AMBIGUOUS_DAY(16),
  ORDER_MISMATCH(17),
  EXCESS_SETTLEMENT(18),
  TOO_MANY_ACCOUNTS(19),
  DAY_REQUIRED(20),
  DAY_EXPIRED(32);

  private final byte code;

  LegacyReason(int code) {
    this.code = (byte) code;
  }

  public byte code() {
    return code;
  }
}
