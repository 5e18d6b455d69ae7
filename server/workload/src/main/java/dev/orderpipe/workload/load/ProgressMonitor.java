package dev.orderpipe.workload.load;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Reports the time for which a growing count has stood still. */
final class ProgressMonitor {
  private final Duration limit;
  private final LoadListener listener;
  private long lastCount = -1;
  private long lastProgressNs;
  private long reportedSeconds;

  ProgressMonitor(Duration limit, LoadListener listener) {
    this.limit = limit;
    this.listener = listener;
  }

  /** Returns whether {@code count} has been unchanged for the limit. */
  boolean hasTimedOut(long count) {
    long nowNs = System.nanoTime();
    if (count != lastCount) {
      lastCount = count;
      lastProgressNs = nowNs;
      reportedSeconds = 0;
    } else if (TimeUnit.NANOSECONDS.toSeconds(nowNs - lastProgressNs) > reportedSeconds) {
      listener.onStall(Duration.ofSeconds(++reportedSeconds));
    }
    return reportedSeconds >= limit.toSeconds();
  }
}
