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
  REPLACE,
  BUST,
  VENUE_CANCEL,
  VENUE_REPLACE,
  VENUE_REJECT,
  OPEN_ACCOUNT,
  SET_ACCOUNT_STATUS,
  SET_BALANCE,
  SET_POSITION,
  REFERENCE_PRICE,
  /** An order or a replace that a gateway received, but did not submit. The cause says why. */
  GATEWAY_REJECTION,
  INSTRUMENT,
  EXPOSURE_LIMIT,
  THROTTLE,
  VENUE_CONFIRMATION,
  MAX_PRICE_AGE,
  /** A key was revoked or issued, or a generation activated or retired; see the setting. */
  CHANGE_KEYS,
  /** A site started to decide, in a switchover, a promotion or a restore; see the setting. */
  TIMELINE_STARTED,
  /** An operator lifted the block that follows a data loss, for operators or for everyone. */
  ADMISSION_CHANGED,
  /** A malformed record, or one that its session may not send. It has no fields. */
  INVALID;

  private final String text = name().toLowerCase(Locale.ROOT);

  @Override
  public String toString() {
    return text;
  }
}
