package dev.orderpipe.client;

import java.time.Duration;

/**
 * Decides when a session is overloaded, so that it keeps only a short backlog. A growing backlog
 * alone does not show that: a slowdown or a failover, which ends by itself, causes one too. So
 * either the backlog's delay must reach the limit, or the session must see a surge: its load
 * exceeds that of the recent seconds while the partition is as fast as ever. See
 * journal/admission.md.
 */
final class OverloadDetector {
  private static final int SAMPLES_PER_MAX_DELAY = 100;

  /** The length of a trend, and of the time without a refusal that ends an overload. */
  private static final int TREND_SAMPLE_COUNT = 10;

  /** A burst of 50 ms touches six samples. */
  private static final int SURGE_SAMPLE_COUNT = 7;

  private static final double MIN_GROWTH_RATIO = 1.125;
  private static final double MIN_SURGE_RATIO = 1.5;
  private static final double MIN_FULL_SPEED_RATIO = 0.75;

  /** A full window is answered in one burst per round trip, which can span several samples. */
  private static final double DECIDED_SAMPLE_WEIGHT = 0.25;

  /** Per period, so that one bulk load does not hide all later surges. */
  private static final double LOAD_PEAK_DECAY = 0.75;

  /** Until the partition has decided this many, it or this process may be slow while compiling. */
  static final long WARM_UP_REQUEST_COUNT = 1_000_000;

  private final long maxDelayNs;

  // Totals, and the rates of their samples.
  private final RateMeter offered = new RateMeter(LOAD_PEAK_DECAY);
  private final RateMeter transmitted = new RateMeter(/* peakDecay= */ 1);
  private final RateMeter decided = new RateMeter(/* peakDecay= */ 1);

  private double meanDecidedRate;
  private long lastSequence;
  private long sampleStartNs;
  private long periodStartNs;
  private long warmPeriodCount;
  private boolean hasRefusalInPeriod;
  private int growingSampleCount;

  /**
   * A sample without a surge decrements this instead of resetting it, because a stall of the
   * partition also gives such a sample.
   */
  private int surgeSampleCount;

  private int slowSampleCount;
  private int samplesSinceRefusal;
  private boolean overloaded;
  private boolean isLoadHigh;

  /** The partition's rate when the overload began, and so with whole windows. */
  private double saturatedRate;

  OverloadDetector(Duration maxQueueDelay) {
    maxDelayNs = maxQueueDelay.toNanos();
  }

  void recordOffer() {
    offered.add(1);
  }

  void recordTransmission(int requestCount) {
    transmitted.add(requestCount);
  }

  /** Takes the sequence number of a confirmed reply, which counts all sessions' requests. */
  void recordSequence(long sequence) {
    decided.add(lastSequence == 0 ? 0 : Math.max(0, sequence - lastSequence));
    lastSequence = sequence;
  }

  void recordRefusal() {
    samplesSinceRefusal = 0;
    hasRefusalInPeriod = true;
  }

  /**
   * Takes the delay of the backlog's oldest request. Returns true once if an overload begins while
   * the backlog grows, whose requests would then delay all later ones.
   */
  boolean pollOverloadStart(long delayNs, long nowNs) {
    if (nowNs - sampleStartNs > maxDelayNs / SAMPLES_PER_MAX_DELAY) {
      finishSample(nowNs);
    }
    if (overloaded || (delayNs <= maxDelayNs && surgeSampleCount < SURGE_SAMPLE_COUNT)) {
      return false;
    }
    overloaded = true;
    saturatedRate = meanDecidedRate;
    recordRefusal();
    return surgeSampleCount == SURGE_SAMPLE_COUNT || growingSampleCount >= SURGE_SAMPLE_COUNT;
  }

  boolean isOverloaded() {
    return overloaded;
  }

  /**
   * Returns whether the session is overloaded by a load far above its usual one. It returns false
   * while the partition is much slower than at the start, which a smaller window may have caused.
   */
  boolean isSurging() {
    return overloaded && isLoadHigh && meanDecidedRate >= MIN_FULL_SPEED_RATIO * saturatedRate;
  }

  /** Returns whether the session is overloaded although the partition is as fast as ever. */
  boolean isSaturated() {
    return overloaded && slowSampleCount < TREND_SAMPLE_COUNT && isWarm();
  }

  private void finishSample(long nowNs) {
    long durationNs = nowNs - sampleStartNs;
    sampleStartNs = nowNs;
    offered.finishSample(durationNs);
    transmitted.finishSample(durationNs);
    decided.finishSample(durationNs);
    meanDecidedRate += DECIDED_SAMPLE_WEIGHT * (decided.getRate() - meanDecidedRate);
    boolean isSlow =
        Math.max(decided.getRate(), meanDecidedRate) < MIN_FULL_SPEED_RATIO * decided.getPeakRate();
    slowSampleCount = isSlow ? slowSampleCount + 1 : 0;
    boolean isGrowing = offered.getRate() > MIN_GROWTH_RATIO * transmitted.getRate();
    growingSampleCount = isGrowing ? growingSampleCount + 1 : 0;
    isLoadHigh = offered.getRate() > MIN_SURGE_RATIO * offered.getPeakRate();
    boolean isSurge = isLoadHigh && isGrowing && !isSlow && isWarm();
    surgeSampleCount = Math.clamp(surgeSampleCount + (isSurge ? 1 : -1), 0, SURGE_SAMPLE_COUNT);
    // A fast moment of the partition does not end an overload whose load persists.
    int endSampleCount = isLoadHigh ? SAMPLES_PER_MAX_DELAY : TREND_SAMPLE_COUNT;
    if (overloaded && ++samplesSinceRefusal > endSampleCount) {
      overloaded = false;
      surgeSampleCount = 0;
    }
    if (nowNs - periodStartNs >= maxDelayNs) {
      // An overload must not raise the peaks, or the next one would be no surge.
      offered.finishPeriod(nowNs - periodStartNs, !hasRefusalInPeriod);
      decided.finishPeriod(nowNs - periodStartNs, !hasRefusalInPeriod);
      periodStartNs = nowNs;
      warmPeriodCount += decided.getTotal() >= WARM_UP_REQUEST_COUNT ? 1 : 0;
      hasRefusalInPeriod = false;
    }
  }

  private boolean isWarm() {
    // The peaks need a whole period, and the first one may have begun before the load.
    return warmPeriodCount >= 2;
  }
}
