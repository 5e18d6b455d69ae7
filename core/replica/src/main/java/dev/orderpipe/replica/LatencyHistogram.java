package dev.orderpipe.replica;

import dev.orderpipe.io.Metrics;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/** A histogram of microseconds that is published in {@link Metrics} in the form of Prometheus. */
final class LatencyHistogram {
  private static final long[] UPPER_BOUNDS = {
    50,
    100,
    150,
    200,
    300,
    400,
    500,
    600,
    800,
    1000,
    1250,
    1500,
    2000,
    3000,
    5000,
    10_000,
    30_000,
    100_000,
    1_000_000,
    Long.MAX_VALUE
  };

  private final long[] counts = new long[UPPER_BOUNDS.length];
  private final AtomicLong[] publishedBuckets = new AtomicLong[UPPER_BOUNDS.length];
  private final AtomicLong publishedCount;
  private final AtomicLong publishedSum;
  private long sumMicros;

  LatencyHistogram(Metrics metrics, String name) {
    for (int i = 0; i < UPPER_BOUNDS.length; i++) {
      String bound = UPPER_BOUNDS[i] == Long.MAX_VALUE ? "+Inf" : Long.toString(UPPER_BOUNDS[i]);
      publishedBuckets[i] = metrics.register(name + "_bucket{le=\"" + bound + "\"}");
    }
    publishedCount = metrics.register(name + "_count");
    publishedSum = metrics.register(name + "_sum");
  }

  /** A negative latency, which a clock offset can cause, counts as 0. */
  void recordLatency(long latencyMicros, long requestCount) {
    int bucket = 0;
    while (latencyMicros > UPPER_BOUNDS[bucket]) {
      bucket++;
    }
    counts[bucket] += requestCount;
    sumMicros += Math.max(0, latencyMicros) * requestCount;
  }

  /** Adds the latencies recorded since the last call to the cumulative metrics. */
  void publishCounts() {
    long cumulativeCount = 0;
    for (int i = 0; i < counts.length; i++) {
      cumulativeCount += counts[i];
      publishedBuckets[i].addAndGet(cumulativeCount);
    }
    publishedCount.addAndGet(cumulativeCount);
    publishedSum.addAndGet(sumMicros);
    Arrays.fill(counts, 0);
    sumMicros = 0;
  }
}
