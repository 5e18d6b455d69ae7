package dev.orderpipe.client;

/**
 * Selects the messages that a session sends when an answer is overdue. With few gateways it sends
 * all. With many, it repairs only the likely loss, so that its rounds are cheap enough to be
 * frequent: a failover leaves time for several lost ones.
 */
final class RepairSelector {
  private static final int NAK_BURST_SIZE = 3;

  private final RetransmissionTimer progress;
  private final ReplyReceiver replies;
  private final long retryIntervalNs;
  private final RetryBudget probeBudget;
  private final RetryBudget nakBudget;

  RepairSelector(int gatewayCount, RetransmissionTimer progress, ReplyReceiver replies) {
    this.progress = progress;
    this.replies = replies;
    retryIntervalNs = RetryBudget.computeIntervalNs(gatewayCount);
    probeBudget = new RetryBudget(retryIntervalNs, /* burstSize= */ 1);
    nakBudget = new RetryBudget(retryIntervalNs, NAK_BURST_SIZE);
  }

  void recordReplyMessage() {
    if (!replies.hasUnconfirmedReply()) {
      nakBudget.recordReply();
    }
  }

  /** Probes cost every sequencer two datagrams, and a new leader announces itself without them. */
  boolean tryAcquireProbes(long lastProbeNs, long nowNs) {
    long minStallNs =
        replies.hasUnconfirmedReply()
            ? 2 * retryIntervalNs
            : retryIntervalNs / RetransmissionTimer.ROUNDS_PER_RETRY_INTERVAL;
    return progress.getStallNs() >= minStallNs
        && nowNs - lastProbeNs >= Math.min(retryIntervalNs, progress.getStallNs())
        && probeBudget.tryRecordRetry(nowNs);
  }

  /** A recent request reveals a gap to the leader just as a tail probe does. */
  boolean shouldProbeTail(long sinceLastSendNs) {
    return retryIntervalNs == 0
        || (!replies.hasUnconfirmedReply() && sinceLastSendNs >= progress.getIntervalNs() / 2);
  }

  /** If no copy of a reply has arrived, the partition is probably slow. */
  boolean tryAcquireNak(long nowNs) {
    return (replies.hasUnconfirmedReply() || progress.getStallNs() >= retryIntervalNs)
        && nakBudget.tryRecordRetry(nowNs);
  }
}
