package dev.orderpipe.io.system.scheduling;

/**
 * Detects a request rate at which a pair of polling threads nearly fills its core. The nodes of a
 * partition see the same stream, so all change their layout together. See journal/own-core.md.
 */
final class RateMonitor {
  /** Per second. A pair decides 750,000 to 1,200,000, depending on the processor. */
  static final long MIN_HIGH_RATE = 700_000;

  private static final double NS_PER_SECOND = 1e9;

  private long sampledSequence = Long.MAX_VALUE;
  private long sampleNs;
  private long highRateEndNs = Long.MIN_VALUE;

  /**
   * Takes the sequence number that this node has reached. Returns whether the rate was high in a
   * sample of the last {@link StarvationGuard#PROMOTION_NS}.
   */
  boolean pollHighRate(long sequence, long nowNs) {
    long elapsedNs = nowNs - sampleNs;
    if (elapsedNs >= StarvationGuard.SAMPLE_INTERVAL_NS) {
      if (sequence - sampledSequence >= MIN_HIGH_RATE * (elapsedNs / NS_PER_SECOND)) {
        highRateEndNs = nowNs + StarvationGuard.PROMOTION_NS;
      }
      sampledSequence = sequence;
      sampleNs = nowNs;
    }
    return nowNs < highRateEndNs;
  }
}
