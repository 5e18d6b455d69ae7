package dev.orderpipe.protocol.record;

/** What a venue has rejected. {@code UNSPECIFIED} leaves that to the state of the order. */
public enum RejectSubject {
  UNSPECIFIED(0),
  ORDER(1),
  CANCEL(2),
  REPLACE(3);

  private static final RejectSubject[] BY_VALUE = values();

  private final short value;

  RejectSubject(int value) {
    this.value = (short) value;
  }

  public static RejectSubject get(int value) {
    return BY_VALUE[value];
  }

  /** Returns the logged code, like the enums that are generated from the schemas. */
  public short value() {
    return value;
  }
}
