package dev.orderpipe.protocol.auth;

import static dev.orderpipe.protocol.Ranges.checkRange;

import dev.orderpipe.protocol.Limits;

/** The numbers that identify clients: 0 for operators, otherwise a gateway ID. */
public final class Principals {
  public static final int OPERATOR = 0;

  private Principals() {}

  public static boolean isValid(int principal) {
    return principal >= OPERATOR && principal <= Limits.MAX_GATEWAY_ID;
  }

  /** Returns {@code principal}, or throws {@link IllegalArgumentException}. */
  public static int requireValid(int principal) {
    checkRange("principal", principal, OPERATOR, Limits.MAX_GATEWAY_ID);
    return principal;
  }
}
