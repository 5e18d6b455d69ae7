package dev.orderpipe.protocol;

import java.util.Locale;

/** What a caller knows about one attempt of a request. */
public enum Outcome {
  /** The durable decision: the request was executed. */
  ACCEPTED,
  /** The durable decision: the request was not executed. */
  REJECTED,
  /** This attempt was never transmitted, so it certainly was not applied. */
  REFUSED,
  /** The request may have been applied. Retry it with the same ID and trading day. */
  UNKNOWN;

  private final String text = name().toLowerCase(Locale.ROOT);

  public boolean isDecision() {
    return this == ACCEPTED || this == REJECTED;
  }

  @Override
  public String toString() {
    return text;
  }
}
