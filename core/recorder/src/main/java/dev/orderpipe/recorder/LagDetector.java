package dev.orderpipe.recorder;

import java.util.concurrent.TimeUnit;

/** Tells whether a record has the entries that were committed one or two seconds ago. */
final class LagDetector {
  private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private long requiredIndex = Long.MAX_VALUE;
  private long sampledIndex = Long.MAX_VALUE;
  private long nextSampleNs = Long.MIN_VALUE;

  void addSample(long commitIndex, long nowNs) {
    if (nowNs >= nextSampleNs) {
      // A sample from before a pause of the process says nothing about the present.
      boolean isRecent = nowNs - INTERVAL_NS < nextSampleNs;
      requiredIndex = isRecent ? sampledIndex : commitIndex;
      sampledIndex = commitIndex;
      nextSampleNs = nowNs + INTERVAL_NS;
    }
  }

  boolean isCurrent(long recordedIndex) {
    return recordedIndex >= requiredIndex;
  }
}
