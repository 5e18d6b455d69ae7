package dev.orderpipe.multicast;

/**
 * Estimates the time from a NAK to the end of its answer, by timing one NAK at a time. A loss
 * inflates a sample by a timeout, so the estimate rises gradually and falls at once.
 */
final class ResponseTimer {
  private static final long NO_INDEX = 0;
  private static final int SMOOTHING_DIVISOR = 4;

  private long timedIndex = NO_INDEX;
  private long sendNs;
  private boolean isAnswered;
  private long estimateNs;

  void onNakSent(long firstIndex, long nowNs) {
    if (timedIndex == NO_INDEX) {
      timedIndex = firstIndex;
      sendNs = nowNs;
      isAnswered = false;
    }
  }

  void onRepairEnd(long firstIndex) {
    isAnswered |= firstIndex == timedIndex;
    if (!isAnswered && firstIndex > timedIndex) {
      timedIndex = NO_INDEX;
    }
  }

  /** Takes a sample if the timed NAK was answered since the last call. */
  void updateEstimate(long nowNs) {
    if (timedIndex != NO_INDEX && isAnswered) {
      long sampleNs = nowNs - sendNs;
      estimateNs = Math.min(sampleNs, estimateNs + (sampleNs - estimateNs) / SMOOTHING_DIVISOR);
      timedIndex = NO_INDEX;
    }
  }

  void reset() {
    timedIndex = NO_INDEX;
    estimateNs = 0;
  }

  long getEstimateNs() {
    return estimateNs;
  }
}
