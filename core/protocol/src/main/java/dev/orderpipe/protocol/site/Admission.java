package dev.orderpipe.protocol.site;

import java.util.List;

/** Whose new orders, replaces and withdrawals are decided. A data loss restricts them. */
public enum Admission {
  OPEN,
  /** An operator enters again what the abandoned timeline had accepted. */
  OPERATORS_ONLY,
  /** Follows a promotion. */
  BLOCKED,
  /** Follows a restore. */
  NO_WITHDRAWALS,
  OPERATOR_WITHDRAWALS_ONLY;

  private static final List<Admission> ALL = List.of(values());

  public static Admission fromCode(int code) {
    return ALL.get(code);
  }

  /** Returns whether the orders and replaces of clients are refused. */
  public boolean blocksOrders() {
    return this == BLOCKED || this == OPERATORS_ONLY;
  }

  public boolean blocksOperators() {
    return this == BLOCKED || this == NO_WITHDRAWALS;
  }

  /** Returns the admission that restricts clients as this one does, and no operator. */
  public Admission admitOperators() {
    return switch (this) {
      case BLOCKED -> OPERATORS_ONLY;
      case NO_WITHDRAWALS -> OPERATOR_WITHDRAWALS_ONLY;
      case OPEN, OPERATORS_ONLY, OPERATOR_WITHDRAWALS_ONLY -> this;
    };
  }

  /** Returns the admission of a cluster that is restored from a backup with this one. */
  public Admission restrictAfterRestore() {
    return blocksOrders() ? BLOCKED : NO_WITHDRAWALS;
  }

  public byte getCode() {
    return (byte) ALL.indexOf(this);
  }
}
