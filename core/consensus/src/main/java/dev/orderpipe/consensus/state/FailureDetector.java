package dev.orderpipe.consensus.state;

import dev.orderpipe.consensus.DetectionSettings;

/**
 * Decides whether one peer is silent. Each status announces the time until the next one. The margin
 * beyond that time adapts to the greatest recent lateness, so it grows on a busy machine.
 */
public final class FailureDetector {

  private static final long MAX_MARGIN_NS = 400_000_000;

  /** An idle peer has a long interval, and wakes up less punctually than a busy one. */
  private static final int MAX_INTERVAL_PER_MARGIN = 2;

  /** A new leader has long cycles while it takes the backlog of the view change. */
  private static final long GRACE_PERIOD_NS = 500_000_000;

  private static final long GRACE_MARGIN_NS = 60_000_000;

  private final long minMarginNs;
  private final double decayNs;
  private long gracePeriodEndNs;

  private long lastArrivalNs;
  private long intervalNs = ProtocolClock.IDLE_TICK_NS;
  private double peakLatenessNs;
  private boolean terminated;

  FailureDetector(DetectionSettings settings) {
    minMarginNs = settings.minSilenceMargin().toNanos();
    decayNs = (double) settings.latenessDecay().toNanos();
  }

  /** {@code sameIncarnation} is false after a restart, whose duration says nothing about load. */
  void recordArrival(long nowNs, long nextIntervalNs, boolean sameIncarnation) {
    long latenessNs = getLatenessNs(nowNs);
    peakLatenessNs /= 1 + (nowNs - lastArrivalNs) / decayNs;
    if (sameIncarnation && latenessNs <= MAX_MARGIN_NS) {
      peakLatenessNs = Math.max(peakLatenessNs, (double) latenessNs);
    }
    lastArrivalNs = nowNs;
    intervalNs = nextIntervalNs;
    terminated = false;
  }

  /** Records that a connection attempt, started at {@code startNs}, found no listening process. */
  public void recordRefusal(long startNs) {
    terminated |= startNs > lastArrivalNs;
  }

  public void startGracePeriod(long nowNs) {
    gracePeriodEndNs = nowNs + GRACE_PERIOD_NS;
  }

  public long getLatenessNs(long nowNs) {
    return nowNs - lastArrivalNs - intervalNs;
  }

  boolean isSilent(long nowNs) {
    long adaptedNs = Math.max(2 * (long) peakLatenessNs, intervalNs / MAX_INTERVAL_PER_MARGIN);
    long marginNs = Math.clamp(adaptedNs, minMarginNs, MAX_MARGIN_NS);
    if (nowNs < gracePeriodEndNs) {
      marginNs = Math.max(marginNs, GRACE_MARGIN_NS);
    }
    return terminated || getLatenessNs(nowNs) > marginNs;
  }
}
