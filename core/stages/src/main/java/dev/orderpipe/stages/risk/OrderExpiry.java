package dev.orderpipe.stages.risk;

/**
 * Decides from sequence numbers which orders an end of day or the firm's kill switch has closed or
 * recalled, so that neither visits a row. See journal/order-expiry.md.
 *
 * <p>An order has one of three <i>lifetimes</i>, and each lifetime has a threshold: its orders with
 * a lower sequence number are closed. A second set of thresholds marks those that are recalled.
 */
final class OrderExpiry {
  /** The next end of day expires the order. */
  static final int DAY = 0;

  /** It is dated after the current date, and becomes a {@link #DAY} order when that changes. */
  static final int EARLY = 1;

  static final int GTC = 2;
  static final int LIFETIME_COUNT = 3;

  private final RiskSettings settings;

  // Copies of the settings, which every request reads.
  private long currentDay;

  /** The sequence number at which the current date began. */
  private long daySequence;

  /** The threshold of the day orders, which is the highest of all lifetimes. */
  private long highestCloseSequence;

  private long highestRecallSequence;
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

  /** Ends the orders that an end of day expires, or else all. */
  void endOrders(long sequence, boolean isEndOfDay, boolean isRecall) {
    Setting[] thresholds = isRecall ? settings.recallSequences : settings.closeSequences;
    thresholds[DAY].set(sequence);
    thresholds[EARLY].set(isEndOfDay ? Math.max(thresholds[EARLY].get(), daySequence) : sequence);
    if (!isEndOfDay) {
      thresholds[GTC].set(sequence);
    }
    readSettings();
  }

  /** Returns the sequence number of the latest event that has changed any sum of open orders. */
  long getLatestEventSequence() {
    return latestEventSequence;
  }

  int selectLifetime(int epochDay, boolean isGtc) {
    if (isGtc) {
      return GTC;
    }
    return epochDay > currentDay ? EARLY : DAY;
  }

  /** Returns the present lifetime of an order that had {@code lifetime} at {@code sequence}. */
  int updateLifetime(long sequence, int lifetime) {
    return lifetime == EARLY && sequence < daySequence ? DAY : lifetime;
  }

  /** Returns whether an order that was open at {@code sequence} has been closed since. */
  boolean isClosedAfter(long sequence, int lifetime) {
    return sequence < highestCloseSequence && sequence < settings.closeSequences[lifetime].get();
  }

  /** Returns whether an end of day, or the firm's kill switch, has followed {@code sequence}. */
  boolean hasEndOfDayAfter(long sequence) {
    return isClosedAfter(sequence, DAY) || isRecalledAfter(sequence, DAY);
  }

  boolean isRecalledAfter(long sequence, int lifetime) {
    return sequence < highestRecallSequence && sequence < settings.recallSequences[lifetime].get();
  }

  private void readSettings() {
    currentDay = settings.currentDay.get();
    daySequence = settings.daySequence.get();
    highestCloseSequence = settings.closeSequences[DAY].get();
    highestRecallSequence = settings.recallSequences[DAY].get();
    latestEventSequence = Math.max(daySequence, highestCloseSequence);
  }
}
