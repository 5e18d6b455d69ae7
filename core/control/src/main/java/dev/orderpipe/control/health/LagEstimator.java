package dev.orderpipe.control.health;

import java.util.concurrent.TimeUnit;

/**
 * Measures how long after its group's majority a node applies an index. It advances only with the
 * node's reports, so silence is not counted as lag.
 */
final class LagEstimator {
  private static final long MAX_CAUGHT_UP_LAG_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private long targetIndex;
  private long targetTimeNs;
  private long currentLagNs;
  private long previousLagNs;
  private boolean caughtUp;

  void addSample(long appliedIndex, long majorityIndex, long nowNs) {
    if (appliedIndex < Math.min(targetIndex, majorityIndex)) {
      currentLagNs = nowNs - targetTimeNs;
      return;
    }
    previousLagNs = caughtUp ? currentLagNs : 0;
    caughtUp |=
        appliedIndex >= majorityIndex
            || (targetIndex > 0 && nowNs - targetTimeNs <= MAX_CAUGHT_UP_LAG_NS);

    currentLagNs = 0;
    targetIndex = majorityIndex;
    targetTimeNs = nowNs;
  }

  void reset() {
    targetIndex = 0;
    currentLagNs = 0;
    previousLagNs = 0;
    caughtUp = false;
  }

  /** Returns whether the node has been close to the majority at any time since {@link #reset}. */
  boolean hasCaughtUp() {
    return caughtUp;
  }

  /** Includes the previous measurement, so that a constant lag gives a constant result. */
  long getLagNs() {
    return Math.max(currentLagNs, previousLagNs);
  }
}
