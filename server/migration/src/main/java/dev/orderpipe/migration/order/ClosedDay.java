package dev.orderpipe.migration.order;

/**
 * A closed trading day that the index has.
 *
 * @param closeSequence the sequence number of its close, or 0 if that is unknown
 */
record ClosedDay(int number, long closeSequence) {
  /** Returns whether this day's entry at {@code sequence} certainly got DAY_CLOSED. */
  boolean isAfterClose(long sequence) {
    return closeSequence != 0 && sequence > closeSequence;
  }
}
