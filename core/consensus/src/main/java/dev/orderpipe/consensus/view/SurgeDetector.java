package dev.orderpipe.consensus.view;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether a member's slowness began with a rise of the load. Its successor would then be as
 * slow. A fault of its machine leaves the load as it was. See journal/slow-leader.md.
 */
final class SurgeDetector {
  private static final long PERIOD_NS = TimeUnit.SECONDS.toNanos(1);
  private static final double MIN_SURGE_RATIO = 1.25;

  /** About 30,000 requests/s, which saturate no machine. */
  private static final double MIN_SURGE_BYTES_PER_NS = 2e6 / 1e9;

  /** A machine that is slower than its peers at this load must hand over in the end. */
  private static final long MAX_SURGE_NS = TimeUnit.SECONDS.toNanos(30);

  // The log's rate in the last whole period in which the member was fast, and that period's end.
  private double baselineBytesPerNs;
  private long baselineEndNs;

  // The start of the current period, which every slow window restarts.
  private long periodStartBytes;
  private long periodStartNs;

  // The end of the last fast window.
  private long lastFastBytes;
  private long lastFastNs;

  private boolean isSurge;

  /** Takes the total length of the log's entries at the end of each window. */
  void recordWindow(boolean isFast, long totalBytes, long nowNs) {
    if (isFast) {
      lastFastBytes = totalBytes;
      lastFastNs = nowNs;
    }
    boolean endsPeriod = isFast && nowNs - periodStartNs >= PERIOD_NS;
    if (endsPeriod) {
      baselineBytesPerNs = (double) (totalBytes - periodStartBytes) / (nowNs - periodStartNs);
      baselineEndNs = nowNs;
    }
    if (endsPeriod || !isFast) {
      periodStartBytes = totalBytes;
      periodStartNs = nowNs;
    }
    double minBytesPerNs = Math.max(MIN_SURGE_BYTES_PER_NS, MIN_SURGE_RATIO * baselineBytesPerNs);
    isSurge =
        totalBytes - lastFastBytes > minBytesPerNs * (nowNs - lastFastNs)
            && nowNs - baselineEndNs < MAX_SURGE_NS;
  }

  /** Returns whether the load since the last fast window is well above the baseline. */
  boolean isSurge() {
    return isSurge;
  }
}
