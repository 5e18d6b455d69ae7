package dev.orderpipe.io;

/**
 * Detects that a count grows at a high rate. The nodes of a partition see the same sequence
 * numbers, so all detect a high request rate together.
 */
public final class RateMonitor {
  static final long SAMPLE_INTERVAL_NS = 200_000_000;
  static final long HOLD_NS = 2_000_000_000;

  private static final double NS_PER_SECOND = 1e9;

  private final long minHighRate;
  private long sampledCount = Long.MAX_VALUE;
  private long sampleNs;
  private long highRateEndNs = Long.MIN_VALUE;

  /** {@code minHighRate} is the increase per second. */
  public RateMonitor(long minHighRate) {
    this.minHighRate = minHighRate;
  }

  /**
   * Takes the current count. Returns whether the rate was high in a sample of the last {@link
   * #HOLD_NS}.
   */
  public boolean pollHighRate(long count, long nowNs) {
    long elapsedNs = nowNs - sampleNs;
    if (elapsedNs >= SAMPLE_INTERVAL_NS) {
      if (count - sampledCount >= minHighRate * (elapsedNs / NS_PER_SECOND)) {
        highRateEndNs = nowNs + HOLD_NS;
      }
      sampledCount = count;
      sampleNs = nowNs;
    }
    return nowNs < highRateEndNs;
  }
}
