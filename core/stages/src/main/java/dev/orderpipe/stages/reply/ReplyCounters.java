package dev.orderpipe.stages.reply;

import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.Reason;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The metrics of the replies that this process computed, by reason. */
final class ReplyCounters {
  private final Metrics metrics;
  private final @Nullable AtomicLong[] countsByCode = new AtomicLong[Byte.MAX_VALUE + 1];
  private final AtomicLong duplicateCount;

  ReplyCounters(Metrics metrics) {
    this.metrics = metrics;
    duplicateCount = metrics.register("reply_duplicates_total");
  }

  void countReply(byte reasonCode, boolean duplicate) {
    AtomicLong count = duplicate ? duplicateCount : countsByCode[reasonCode];
    if (count == null) {
      count =
          metrics.register("reply_decisions_total{reason=\"" + Reason.fromCode(reasonCode) + "\"}");
      countsByCode[reasonCode] = count;
    }
    count.setRelease(count.getPlain() + 1);
  }
}
