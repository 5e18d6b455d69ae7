package dev.orderpipe.control.health;

import dev.orderpipe.protocol.NodeId;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;

/** Converts one reporter's cumulative, wrapping datagram counters to periodic samples. */
final class LinkCounters {
  /**
   * The transport classifies losses every 30 ms. Shorter samples would receive them in clusters,
   * and {@link LossScore} would discount these as bursts.
   */
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(30);

  /** Consumes the increments of one link, at least one of which is positive. */
  interface SampleHandler {
    void onSample(NodeId sender, long receivedCount, long lostCount);
  }

  private final int[] receivedTotals = new int[NodeId.COUNT];
  private final int[] lostTotals = new int[NodeId.COUNT];
  private final SampleHandler handler;
  private long bootId;
  private long nextSampleNs;

  LinkCounters(SampleHandler handler) {
    this.handler = handler;
  }

  /** Takes totals by sender index. The first ones of a {@code bootId} only set the baseline. */
  void updateTotals(long bootId, IntUnaryOperator received, IntUnaryOperator lost, long nowNs) {
    if (nowNs < nextSampleNs) {
      return;
    }
    nextSampleNs = nowNs + SAMPLE_INTERVAL_NS;
    if (this.bootId != bootId) {
      this.bootId = bootId;
      Arrays.setAll(receivedTotals, received);
      Arrays.setAll(lostTotals, lost);
    }
    for (int i = 0; i < NodeId.COUNT; i++) {
      // A reordered report has lower totals.
      int receivedCount = Math.max(0, received.applyAsInt(i) - receivedTotals[i]);
      int lostCount = Math.max(0, lost.applyAsInt(i) - lostTotals[i]);
      receivedTotals[i] += receivedCount;
      lostTotals[i] += lostCount;
      if (receivedCount > 0 || lostCount > 0) {
        handler.onSample(NodeId.ALL.get(i), receivedCount, lostCount);
      }
    }
  }
}
