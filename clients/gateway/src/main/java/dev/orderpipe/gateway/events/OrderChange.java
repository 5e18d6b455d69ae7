package dev.orderpipe.gateway.events;

/** What an {@link OrderEvent} did to its order. The ordinals are stored in the event file. */
public enum OrderChange {
  NEW,
  /** The risk checks, or later the venue, have rejected the order. */
  REJECTED,
  FILL,
  BUST,
  PENDING_CANCEL,
  PENDING_REPLACE,
  CANCELLED,
  EXPIRED,
  REPLACED,
  CANCEL_REJECTED,
  REPLACE_REJECTED,
  /**
   * A fill or a bust names the order, but has another symbol or direction, so the order is
   * unchanged.
   */
  UNMATCHED_TRADE,
  /** Nothing to report: the record only stores the order's state again. */
  NONE
}
