package dev.orderpipe.gateway.dispatch;

import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;

/** Measures for how long each partition's trading day has been known, which needs no wall clock. */
final class DayObserver {
  /** Bounds the cost of polling many partitions. A single one is polled in every cycle. */
  private static final long POLL_INTERVAL_PER_PARTITION_NS = TimeUnit.MICROSECONDS.toNanos(100);

  private final IntUnaryOperator dayByPartition;
  private final int[] days;
  private final long[] firstSeenNs;
  private long nextPollNs = Long.MIN_VALUE;

  DayObserver(int partitionCount, IntUnaryOperator dayByPartition) {
    this.dayByPartition = dayByPartition;
    days = new int[partitionCount];
    firstSeenNs = new long[partitionCount];
  }

  void pollDays(long nowNs) {
    if (nowNs >= nextPollNs) {
      nextPollNs = nowNs + (days.length - 1) * POLL_INTERVAL_PER_PARTITION_NS;
      for (int partition = 0; partition < days.length; partition++) {
        observeDay(partition, nowNs);
      }
    }
  }

  long getMinAgeMillis(int partition, long nowNs) {
    observeDay(partition, nowNs);
    return TimeUnit.NANOSECONDS.toMillis(nowNs - firstSeenNs[partition]);
  }

  private void observeDay(int partition, long nowNs) {
    int day = dayByPartition.applyAsInt(partition);
    if (day != days[partition]) {
      days[partition] = day;
      firstSeenNs[partition] = nowNs;
    }
  }
}
