package dev.orderpipe.gateway.auth;

import java.util.Locale;

/** A request type that a client may use only if its file says so. */
public enum Privilege {
  DEPOSITS,
  WITHDRAWALS,
  FILLS,
  SETTLEMENTS;

  /** Returns the name of the flag in a client's file. */
  String getFieldName() {
    return "allow_" + this;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
