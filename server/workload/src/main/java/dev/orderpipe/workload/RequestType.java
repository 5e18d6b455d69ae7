package dev.orderpipe.workload;

import java.util.Locale;

/** The requests that change an account. */
public enum RequestType {
  ORDER,
  CANCEL,
  DEPOSIT,
  WITHDRAWAL,
  FILL,
  SETTLEMENT,
  MASS_CANCEL;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
