package dev.orderpipe.stages.reply;

import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.StageOutputs;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The metrics of the replies that this process computed, by reason. */
final class ReplyCounters {
  /** No reason has this code. */
  static final int DUPLICATE = 0;

  private final Metrics metrics;
  private final @Nullable AtomicLong[] metricsByCode = new AtomicLong[StageOutputs.REASON_MASK + 1];
  private final int[] unpublishedCounts = new int[StageOutputs.REASON_MASK + 1];

  /** Has the bit of each code with an unpublished count. */
  private long unpublishedCodes;

  ReplyCounters(Metrics metrics) {
    this.metrics = metrics;
    metricsByCode[DUPLICATE] = metrics.register("reply_duplicates_total");
    // An alert sees the first increase of a counter only if that was exported at 0.
    getMetric(Reason.LATE_FILL.code());
    getMetric(Reason.OVERFILL.code());
  }

  /** {@code code} is a reason's, or {@link #DUPLICATE}. */
  void countReply(int code) {
    unpublishedCounts[code]++;
    unpublishedCodes |= 1L << code;
  }

  /** {@code NOT_FOUND} answers a query, and so is no decision. */
  void publishCounts() {
    unpublishedCounts[Reason.NOT_FOUND.code()] = 0;
    unpublishedCodes &= ~(1L << Reason.NOT_FOUND.code());
    for (; unpublishedCodes != 0; unpublishedCodes &= unpublishedCodes - 1) {
      int code = Long.numberOfTrailingZeros(unpublishedCodes);
      AtomicLong metric = getMetric(code);
      metric.setRelease(metric.getPlain() + unpublishedCounts[code]);
      unpublishedCounts[code] = 0;
    }
  }

  private AtomicLong getMetric(int code) {
    AtomicLong metric = metricsByCode[code];
    if (metric == null) {
      Reason reason = Reason.fromCode((byte) code);
      metric = metrics.register("reply_decisions_total{reason=\"" + reason + "\"}");
      metricsByCode[code] = metric;
    }
    return metric;
  }
}
