package dev.orderpipe.multicast;

/** Decides when a sender's next packet of batches and marks leaves for one receiver. */
final class CopySchedule {
  /** From this share of its deferral a copy leaves just after a round, where it delays no other. */
  private static final int MIN_DEFERRAL_PERCENT = 70;

  /** The heartbeat interval doubles from the minimum while nothing changes. */
  private static final long MIN_HEARTBEAT_INTERVAL_NS = 5_000_000;

  private static final long MAX_HEARTBEAT_INTERVAL_NS = 1_000_000_000;

  /** A longer gap between two packets with changes is an idle period. */
  private static final long MAX_STREAM_GAP_NS = 60_000_000;

  private static final long NO_CHANGE = Long.MAX_VALUE;

  private long oldestChangeNs = NO_CHANGE;
  private long lastChangeSendNs;
  private long streamGapNs;
  private long subscriptionEndNs;
  private long heartbeatIntervalNs = MIN_HEARTBEAT_INTERVAL_NS;
  private long deadlineNs;

  /** Records that the sender has new batches or marks. */
  void recordChange(long maxDeferralNs, long nowNs) {
    oldestChangeNs = Math.min(oldestChangeNs, nowNs);
    heartbeatIntervalNs = MIN_HEARTBEAT_INTERVAL_NS;
    boolean waits = nowNs - oldestChangeNs < maxDeferralNs * MIN_DEFERRAL_PERCENT / 100;
    deadlineNs = Math.min(deadlineNs, waits ? oldestChangeNs + maxDeferralNs : nowNs);
  }

  void recordSend(long nowNs) {
    if (oldestChangeNs != NO_CHANGE) {
      long gapNs = nowNs - lastChangeSendNs;
      streamGapNs = gapNs > MAX_STREAM_GAP_NS ? 0 : gapNs;
      lastChangeSendNs = nowNs;
      oldestChangeNs = NO_CHANGE;
    }
    // In a steady stream the next batch reveals a loss, so heartbeats in between are redundant.
    deadlineNs = nowNs + Math.max(heartbeatIntervalNs, 2 * streamGapNs);
    heartbeatIntervalNs = Math.min(2 * heartbeatIntervalNs, MAX_HEARTBEAT_INTERVAL_NS);
  }

  void requestSend() {
    deadlineNs = 0;
  }

  void subscribeUntil(long endNs) {
    subscriptionEndNs = endNs;
    if (oldestChangeNs != NO_CHANGE) {
      requestSend();
    }
  }

  boolean isSubscribed(long nowNs) {
    return nowNs < subscriptionEndNs;
  }

  long getDeadlineNs() {
    return deadlineNs;
  }
}
