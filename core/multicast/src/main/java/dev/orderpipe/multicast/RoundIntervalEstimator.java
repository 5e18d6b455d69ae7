package dev.orderpipe.multicast;

/** Estimates the interval at which a sender announces new batches. */
final class RoundIntervalEstimator {
  /** A longer interval is an idle period, and counts as 0. */
  private static final long MAX_SAMPLE_NS = 60_000_000;

  private static final int SMOOTHING_DIVISOR = 4;

  private long announcedIndex;
  private long lastRoundNs;
  private long intervalNs;

  void recordAnnouncement(long highestIndex, long nowNs) {
    if (highestIndex != announcedIndex) {
      long sampleNs = nowNs - lastRoundNs > MAX_SAMPLE_NS ? 0 : nowNs - lastRoundNs;
      intervalNs += (Math.max(0, sampleNs) - intervalNs) / SMOOTHING_DIVISOR;
      announcedIndex = highestIndex;
      lastRoundNs = nowNs;
    }
  }

  long getIntervalNs() {
    return intervalNs;
  }
}
