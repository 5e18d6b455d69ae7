package dev.orderpipe.consensus.view;

import java.util.concurrent.TimeUnit;

/** A token bucket for the handovers of slow leaders, which a new severe excess overrides. */
final class HandoverBudget {
  private static final long TOKEN_INTERVAL_NS = TimeUnit.SECONDS.toNanos(60);
  private static final int MAX_TOKEN_COUNT = 3;
  private static final long MAX_DEFICIT_NS = (MAX_TOKEN_COUNT - 1) * TOKEN_INTERVAL_NS;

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
  private long bucketFullNs;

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

  /** Every member records every slow leader's handover, so that the budget is the group's. */
  void recordHandover(long nowNs) {
    bucketFullNs = Math.clamp(bucketFullNs, nowNs, nowNs + MAX_DEFICIT_NS) + TOKEN_INTERVAL_NS;
  }

  boolean hasToken(long nowNs) {
    return bucketFullNs - nowNs <= MAX_DEFICIT_NS;
  }
}
