package dev.orderpipe.workload;

import java.util.Locale;

/** The requests that change an account. */
public enum RequestType {
  ORDER,
  CANCEL,
  DEPOSIT;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
