package dev.orderpipe.client;

/**
 * Measures a count per nanosecond: in the last sample, and in the highest of the longer periods.
 */
final class RateMeter {
  private final double peakDecay;
  private long total;
  private long sampleStartTotal;
  private long periodStartTotal;
  private double rate;
  private double peakRate;

  /** Each period that counts multiplies the earlier peak by {@code peakDecay}. */
  RateMeter(double peakDecay) {
    this.peakDecay = peakDecay;
  }

  void add(long count) {
    total += count;
  }

  void finishSample(long durationNs) {
    rate = (double) (total - sampleStartTotal) / durationNs;
    sampleStartTotal = total;
  }

  void finishPeriod(long durationNs, boolean countsForPeak) {
    if (countsForPeak) {
      peakRate = Math.max(peakDecay * peakRate, (double) (total - periodStartTotal) / durationNs);
    }
    periodStartTotal = total;
  }

  long getTotal() {
    return total;
  }

  double getRate() {
    return rate;
  }

  double getPeakRate() {
    return peakRate;
  }
}
