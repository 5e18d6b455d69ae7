package dev.orderpipe.stages.order;

import dev.orderpipe.io.Metrics;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Publishes the fill level of the permanent index, and the time until it is full. The growth is
 * measured by the batches' timestamps, so that a replica that catches up does not overstate it.
 */
final class UndatedIdGauges {
  private static final long NOT_GROWING = -1;
  private static final long SAMPLE_INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(5);
  private static final long SMOOTHING_MICROS = TimeUnit.SECONDS.toMicros(60);

  /** Without a batch for this long, the projection is withdrawn. */
  private static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(60);

  private final AtomicLong idCount;
  private final AtomicLong capacity;
  private final AtomicLong secondsUntilFull;
  private long sampleMicros = Long.MAX_VALUE;
  private long sampleCount;
  private double idsPerSecond;
  private boolean hasNewBatch;
  private long lastBatchNs;

  UndatedIdGauges(Metrics metrics) {
    idCount = metrics.register("order_undated_ids");
    capacity = metrics.register("order_undated_id_capacity");
    secondsUntilFull = metrics.register("order_undated_ids_full_seconds");
    secondsUntilFull.set(NOT_GROWING);
  }

  void setLevel(long count, long maxCount) {
    idCount.setRelease(count);
    capacity.setRelease(maxCount);
  }

  /** Follows {@link #setLevel} after each batch. */
  void recordBatch(long timestampMicros) {
    hasNewBatch = true;
    long elapsedMicros = timestampMicros - sampleMicros;
    if (elapsedMicros >= SAMPLE_INTERVAL_MICROS) {
      updateProjection(elapsedMicros);
    } else if (timestampMicros >= sampleMicros) {
      return;
    }
    sampleMicros = timestampMicros;
    sampleCount = idCount.get();
  }

  void expireProjection(long nowNs) {
    if (hasNewBatch) {
      hasNewBatch = false;
      lastBatchNs = nowNs;
    } else if (idsPerSecond > 0 && nowNs - lastBatchNs >= IDLE_TIMEOUT_NS) {
      idsPerSecond = 0;
      secondsUntilFull.set(NOT_GROWING);
    }
  }

  private void updateProjection(long elapsedMicros) {
    double rate = (idCount.get() - sampleCount) * 1e6 / elapsedMicros;
    double weight = idsPerSecond == 0 ? 1 : Math.min(1, (double) elapsedMicros / SMOOTHING_MICROS);
    idsPerSecond += weight * (rate - idsPerSecond);
    long freeCount = Math.max(0, capacity.get() - idCount.get());
    secondsUntilFull.set(idsPerSecond == 0 ? NOT_GROWING : (long) (freeCount / idsPerSecond));
  }
}
