package dev.orderpipe.consensus;

import java.util.concurrent.TimeUnit;

/** Limits how often a slow leader overrides the rules against flapping. */
final class HandoverOverrides {
  /** With this excess, the flow windows limit the throughput, so gateways soon refuse requests. */
  private static final long SEVERE_EXCESS_MICROS = 15_000;

  /** One pause can raise the means of two windows. */
  private static final int MIN_SEVERE_WINDOWS = 3;

  private static final long OVERRIDE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(60);

  /** Leading for this long without a severe excess shows that leading does not cause one. */
  private static final long MIN_HEALTHY_LEAD_NS = TimeUnit.SECONDS.toNanos(1);

  private long severeWindowCount;
  private long healthyLeadStartNs;
  private long nextSevereOverrideNs;
  private long nextProbationOverrideNs;

  void recordWindow(long excessMicros, boolean leading, long nowNs) {
    severeWindowCount = excessMicros >= SEVERE_EXCESS_MICROS ? severeWindowCount + 1 : 0;
    if (!leading || severeWindowCount >= MIN_SEVERE_WINDOWS) {
      healthyLeadStartNs = nowNs;
    } else if (nowNs - healthyLeadStartNs >= MIN_HEALTHY_LEAD_NS) {
      nextSevereOverrideNs = 0;
    }
  }

  boolean tryOverrideForSevereExcess(long nowNs) {
    if (severeWindowCount < MIN_SEVERE_WINDOWS || nowNs < nextSevereOverrideNs) {
      return false;
    }
    nextSevereOverrideNs = nowNs + OVERRIDE_INTERVAL_NS;
    return true;
  }

  boolean tryOverrideProbation(long nowNs) {
    if (nowNs < nextProbationOverrideNs) {
      return false;
    }
    nextProbationOverrideNs = nowNs + OVERRIDE_INTERVAL_NS;
    return true;
  }
}
