package dev.orderpipe.gateway.auth;

import java.util.Locale;

/** A request type that a client may use only if its file says so. */
public enum Privilege {
  DEPOSITS,
  WITHDRAWALS,
  FILLS,
  SETTLEMENTS,
  /** Busts, and a venue's cancels, replaces and rejections. */
  VENUE_EVENTS,
  /** Opening an account, and setting its status. */
  ACCOUNT_CHANGES,
  /** Setting a balance or a position. */
  LOADS,
  REFERENCE_PRICES;

  /** Returns the name of the flag in a client's file. */
  String getFieldName() {
    return "allow_" + this;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
