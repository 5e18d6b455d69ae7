package dev.orderpipe.stages.risk;

/**
 * Decides from sequence numbers which orders have expired, so that an end of day visits no row.
 *
 * <p>An order is <i>early</i> if it is dated later than the date that is current when it is
 * accepted. An end of day expires every open order, except the early ones that were accepted since
 * the current date began.
 */
final class OrderExpiry {
  private final Setting currentDay;

  /** Where the current date began. */
  private final Setting daySequence;

  /** The latest end of day, which has expired all earlier orders that are not early. */
  private final Setting expirySequence;

  /** The {@link #daySequence} at the latest end of day, which has expired all earlier orders. */
  private final Setting earlyExpirySequence;

  private long latestEventSequence;

  OrderExpiry(RiskSettings settings) {
    currentDay = settings.currentDay;
    daySequence = settings.daySequence;
    expirySequence = settings.expirySequence;
    earlyExpirySequence = settings.earlyExpirySequence;
    latestEventSequence = Math.max(daySequence.get(), expirySequence.get());
  }

  /** Returns false, and changes nothing, if {@code epochDay} already is the current date. */
  boolean beginDay(int epochDay, long sequence) {
    if (epochDay == currentDay.get()) {
      return false;
    }
    currentDay.set(epochDay);
    daySequence.set(sequence);
    latestEventSequence = sequence;
    return true;
  }

  void expireOrders(long sequence) {
    expirySequence.set(sequence);
    earlyExpirySequence.set(daySequence.get());
    latestEventSequence = sequence;
  }

  /** Returns the sequence number of the latest end of day or change of the date. */
  long getLatestEventSequence() {
    return latestEventSequence;
  }

  boolean isEarlyDay(int epochDay) {
    return epochDay > currentDay.get();
  }

  /** Returns whether the date has changed after {@code sequence}, which ends being early. */
  boolean hasDayChangedAfter(long sequence) {
    return sequence < daySequence.get();
  }

  /** Returns whether an order that was open at {@code sequence} has expired since. */
  boolean hasExpiredAfter(long sequence, boolean isEarly) {
    return sequence < (isEarly ? earlyExpirySequence : expirySequence).get();
  }
}
