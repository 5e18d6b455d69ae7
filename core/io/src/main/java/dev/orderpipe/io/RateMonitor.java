package dev.orderpipe.io;

/**
 * Detects a high request rate. The nodes of a partition see the same stream, so all detect it
 * together.
 */
public final class RateMonitor {
  static final long SAMPLE_INTERVAL_NS = 200_000_000;
  static final long HOLD_NS = 2_000_000_000;

  private static final double NS_PER_SECOND = 1e9;

  private final long minHighRate;
  private long sampledSequence = Long.MAX_VALUE;
  private long sampleNs;
  private long highRateEndNs = Long.MIN_VALUE;

  /** {@code minHighRate} is in requests per second. */
  public RateMonitor(long minHighRate) {
    this.minHighRate = minHighRate;
  }

  /**
   * Takes the sequence number that this node has reached. Returns whether the rate was high in a
   * sample of the last {@link #HOLD_NS}.
   */
  public boolean pollHighRate(long sequence, long nowNs) {
    long elapsedNs = nowNs - sampleNs;
    if (elapsedNs >= SAMPLE_INTERVAL_NS) {
      if (sequence - sampledSequence >= minHighRate * (elapsedNs / NS_PER_SECOND)) {
        highRateEndNs = nowNs + HOLD_NS;
      }
      sampledSequence = sequence;
      sampleNs = nowNs;
    }
    return nowNs < highRateEndNs;
  }
}
