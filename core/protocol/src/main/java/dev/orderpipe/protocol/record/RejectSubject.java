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

  /**
   * Returns the subject that a venue's rejection has for an open order. Closing an order that is
   * live at the venue is the costly error, so it is the last choice.
   *
   * @param mayBeLive whether the order has a cancel, a recall, a fill or a replace
   */
  public RejectSubject resolve(boolean namesPendingReplace, boolean mayBeLive) {
    if (this != UNSPECIFIED) {
      return this;
    } else if (namesPendingReplace) {
      return REPLACE;
    }
    return mayBeLive ? CANCEL : ORDER;
  }
}
