package dev.orderpipe.stages.risk;

/**
 * Decides from sequence numbers which orders have expired, so that an end of day visits no row.
 *
 * <p>An order is <i>early</i> if it is dated later than the date that is current when it is
 * accepted. An end of day expires every open order, except the early ones that were accepted since
 * the current date began. See journal/order-expiry.md.
 */
final class OrderExpiry {
  private final RiskSettings settings;

  // Copies of the settings, which every request reads.
  private long currentDay;

  /** Where the current date began. */
  private long daySequence;

  /** The latest end of day, which has expired all earlier orders that are not early. */
  private long expirySequence;

  /** The {@link #daySequence} at the latest end of day, which has expired all earlier orders. */
  private long earlyExpirySequence;

  private long latestEventSequence;

  OrderExpiry(RiskSettings settings) {
    this.settings = settings;
    readSettings();
  }

  /** Returns false, and changes nothing, if {@code epochDay} already is the current date. */
  boolean beginDay(int epochDay, long sequence) {
    if (epochDay == currentDay) {
      return false;
    }
    settings.currentDay.set(epochDay);
    settings.daySequence.set(sequence);
    readSettings();
    return true;
  }

  void expireOrders(long sequence) {
    settings.expirySequence.set(sequence);
    settings.earlyExpirySequence.set(daySequence);
    readSettings();
  }

  /** Returns the sequence number of the latest end of day or change of the date. */
  long getLatestEventSequence() {
    return latestEventSequence;
  }

  boolean isEarlyDay(int epochDay) {
    return epochDay > currentDay;
  }

  /** Returns whether the date has changed after {@code sequence}, which ends being early. */
  boolean hasDayChangedAfter(long sequence) {
    return sequence < daySequence;
  }

  /** Returns whether an order that was open at {@code sequence} has expired since. */
  boolean hasExpiredAfter(long sequence, boolean isEarly) {
    return sequence < (isEarly ? earlyExpirySequence : expirySequence);
  }

  private void readSettings() {
    currentDay = settings.currentDay.get();
    daySequence = settings.daySequence.get();
    expirySequence = settings.expirySequence.get();
    earlyExpirySequence = settings.earlyExpirySequence.get();
    latestEventSequence = Math.max(daySequence, expirySequence);
  }
}
