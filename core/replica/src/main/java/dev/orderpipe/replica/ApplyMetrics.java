package dev.orderpipe.replica;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Metrics;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Publishes a replica's progress, and the latencies from the sequencer's stamp to each step in this
 * replica. They compare two wall clocks, so between machines they include the clocks' offset.
 */
final class ApplyMetrics {
  private static final long PUBLICATION_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Environment environment;
  private final Clock clock;
  private final AtomicLong appliedBatches;
  private final AtomicLong appliedSequence;
  private final LatencyHistogram receiveLatencies;
  private final LatencyHistogram applyLatencies;
  private final LatencyHistogram sendLatencies;
  private long nextPublicationNs;

  ApplyMetrics(Environment environment) {
    this.environment = environment;
    clock = environment.getClock();
    Metrics metrics = environment.getMetrics();
    appliedBatches = metrics.register("replica_applied_batches_total");
    appliedSequence = metrics.register("replica_applied_sequence");
    receiveLatencies = new LatencyHistogram(metrics, "replica_receive_latency_microseconds");
    applyLatencies = new LatencyHistogram(metrics, "replica_apply_latency_microseconds");
    sendLatencies = new LatencyHistogram(metrics, "replica_send_latency_microseconds");
  }

  /**
   * Records the batches after {@code startIndex}, applied in the cycle begun at {@code cycleNs}.
   */
  void recordApplied(BatchHistory history, long startIndex, long cycleNs, boolean replayed) {
    long lastIndex = history.getLastIndex();
    appliedBatches.addAndGet(lastIndex - startIndex);
    appliedSequence.setRelease(history.getSequence(lastIndex));
    environment.recordSequence(history.getSequence(lastIndex));
    if (!replayed) {
      long nowMicros = clock.getEpochMicros();
      long cycleMicros =
          nowMicros - TimeUnit.NANOSECONDS.toMicros(clock.getMonotonicNs() - cycleNs);
      recordLatencies(receiveLatencies, history, startIndex, lastIndex, cycleMicros);
      recordLatencies(applyLatencies, history, startIndex, lastIndex, nowMicros);
    }
  }

  /** Records that the output for the batches after {@code startIndex} has just been sent. */
  void recordSent(BatchHistory history, long startIndex, long lastIndex) {
    recordLatencies(sendLatencies, history, startIndex, lastIndex, clock.getEpochMicros());
  }

  void publishLatencies(long nowNs) {
    if (nowNs >= nextPublicationNs) {
      nextPublicationNs = nowNs + PUBLICATION_INTERVAL_NS;
      receiveLatencies.publishCounts();
      applyLatencies.publishCounts();
      sendLatencies.publishCounts();
    }
  }

  private static void recordLatencies(
      LatencyHistogram target,
      BatchHistory history,
      long startIndex,
      long lastIndex,
      long endMicros) {
    for (long index = lastIndex; index > startIndex && history.contains(index - 1); index--) {
      target.recordLatency(
          endMicros - history.getTimestampMicros(index),
          history.getSequence(index) - history.getSequence(index - 1));
    }
  }
}
