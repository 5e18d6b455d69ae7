package dev.orderpipe.consensus.replication;

import dev.orderpipe.consensus.codec.RepairEndDecoder;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.MemberStatus;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps one request for missing entries outstanding, and repeats it with exponential backoff. The
 * first timeout follows the response time, because repeated requests add to any congestion.
 */
public final class EntryRequester {
  private static final long MIN_TIMEOUT_NS = 2_000_000;
  private static final long MAX_TIMEOUT_NS = 32_000_000;
  private static final int SMOOTHING_DIVISOR = 4;

  private final MemberContext context;
  private final AtomicLong requests;
  private int requestedReplicaIndex;
  private long requestedIndex;
  private long requestedLastIndex;
  private long timeoutNs = MIN_TIMEOUT_NS;
  private long retryNs;
  private long firstRequestNs;
  private long responseTimeNs;

  public EntryRequester(MemberContext context) {
    this.context = context;
    requests = context.registerMetric("log_repair_requests_total");
    context.view().addResetAction(() -> retryNs = 0);
  }

  /** Requests the first gap between the local log and the source's, if the source has it cached. */
  public void repairGap(MemberStatus source, long matchedIndex) {
    long firstIndex = matchedIndex + 1;
    long bufferedIndex = context.reorderBuffer().findIndexAfter(matchedIndex);
    // A new leader's buffer holds entries of the old view, which say nothing about the source.
    boolean beforeBuffered =
        bufferedIndex != Long.MAX_VALUE && !context.view().isDesignatedLeader();
    long lastIndex = beforeBuffered ? bufferedIndex - 1 : source.getLastIndex();
    if (firstIndex <= lastIndex && firstIndex >= source.getFields().firstCachedIndex()) {
      requestEntries(source.getReplicaIndex(), firstIndex, lastIndex);
    }
  }

  /** Has no effect while the previous request may still be answered. */
  public void requestEntries(int replicaIndex, long firstIndex, long lastIndex) {
    long nowNs = context.clock().getNowNs();
    if (nowNs < retryNs
        && replicaIndex == requestedReplicaIndex
        && firstIndex <= requestedLastIndex) {
      return;
    }
    boolean repeated = firstIndex == requestedIndex;
    firstRequestNs = repeated ? firstRequestNs : nowNs;
    timeoutNs =
        Math.clamp(2 * (repeated ? timeoutNs : responseTimeNs), MIN_TIMEOUT_NS, MAX_TIMEOUT_NS);
    retryNs = nowNs + timeoutNs;
    requestedReplicaIndex = replicaIndex;
    requestedIndex = firstIndex;
    requestedLastIndex = lastIndex;
    requests.incrementAndGet();
    context.clock().markBusy();
    context
        .messenger()
        .sendRepairRequest(replicaIndex, context.view().getNumber(), firstIndex, lastIndex);
  }

  /** Once the response has ended, any progress permits the next request. */
  public void onRepairEnd(int replicaIndex, RepairEndDecoder end) {
    if (replicaIndex == requestedReplicaIndex && end.firstIndex() == requestedIndex) {
      requestedLastIndex = requestedIndex;
      long sampleNs = Math.min(context.clock().getNowNs() - firstRequestNs, MAX_TIMEOUT_NS);
      responseTimeNs += (sampleNs - responseTimeNs) / SMOOTHING_DIVISOR;
    }
  }
}
