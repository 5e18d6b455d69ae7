package dev.orderpipe.gateway.events;

/** The entries that one record of an order has in an {@link OrderIndex}. Reusable. */
final class OrderKeys {
  /** The record's offset, or {@link OrderIndex#ABSENT}. */
  long offset;

  long account;
  boolean isOpen;
  long ownKey;

  // These are ABSENT without a replace in effect, and without a pending one.
  long replaceKey;
  long pendingKey;
}
