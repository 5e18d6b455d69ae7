package dev.orderpipe.protocol.site;

import java.util.List;

/** Whose new orders, replaces and withdrawals are decided. A data loss blocks those of everyone. */
public enum Admission {
  OPEN,
  /** An operator enters again what the abandoned timeline had accepted. */
  OPERATORS_ONLY,
  BLOCKED;

  private static final List<Admission> ALL = List.of(values());

  public static Admission fromCode(int code) {
    return ALL.get(code);
  }

  public byte getCode() {
    return (byte) ALL.indexOf(this);
  }
}
