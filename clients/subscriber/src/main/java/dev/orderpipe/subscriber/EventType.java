package dev.orderpipe.subscriber;

import java.util.Locale;

/** What an event of the feed requested. Later releases may add types. */
public enum EventType {
  ORDER,
  CANCEL,
  DEPOSIT,
  WITHDRAWAL,
  FILL,
  SETTLEMENT,
  MASS_CANCEL,
  END_OF_DAY,
  KILL_SWITCH,
  ORDER_LIMIT,
  RESIZE,
  ACTIVATE_VERSION,
  /** A malformed record, or one that its session may not send. It has no fields. */
  INVALID;

  private final String text = name().toLowerCase(Locale.ROOT);

  @Override
  public String toString() {
    return text;
  }
}
