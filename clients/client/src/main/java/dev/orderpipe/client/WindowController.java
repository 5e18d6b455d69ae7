package dev.orderpipe.client;

import dev.orderpipe.protocol.Limits;

/**
 * Limits a session's unanswered requests to those that it gets decided in one base delay, plus an
 * allowance. The base delay contains no queue of the stages, so the allowance is all that a busy
 * session keeps in front of the others, and busy sessions get equal rates. See
 * journal/admission.md.
 */
final class WindowController {
  /** Also the least limit. It must amortize the fixed cost of a round on the slowest machine. */
  static final int MIN_ALLOWANCE = 512;

  /**
   * Adds the session's requests of this time to its allowance, because the fixed part shrinks with
   * speed.
   */
  static final long ALLOWANCE_NS = 1_000_000;

  /**
   * Divided among the sessions by their rates. The stages work in parallel only on several large
   * batches, and slow stages have a longer round trip than the base delay says.
   */
  static final int SHARED_ALLOWANCE = 8192;

  /** Replaces {@link #SHARED_ALLOWANCE} in a surge. Two sessions need it to fill the stages. */
  static final int SURGE_SHARED_ALLOWANCE = 1024;

  /** Exceeds the share that the shared allowance leaves a session beside a second busy one. */
  private static final double MIN_SOLE_SESSION_SHARE = 0.97;

  // Equal rates would leave the busiest session's queued cancels waiting for a second.
  private static final int URGENT_BACKLOG_DIVISOR = 2;
  private static final int MAX_URGENT_ALLOWANCE = 4096;

  /** Bounds the effect of an idle period on the share. */
  private static final int MAX_DECIDED_PER_CONFIRMED = 64;

  private static final int SMOOTHING_DIVISOR = 4;
  private static final double SHARE_DECAY = 15.0 / 16;

  private long minRoundTripNs = Long.MAX_VALUE;
  private long commitDelayNs;
  private int urgentAllowance;
  private boolean isSurging;
  private long limit = MIN_ALLOWANCE;

  // Decaying sums: this session's requests, and those of all sessions.
  private double confirmedSum;
  private double decidedSum;

  /** Takes the leader's current time from a stamp to its commit. */
  void setCommitDelayNs(long delayNs) {
    commitDelayNs = delayNs;
  }

  /** Takes the length of an overloaded session's backlog, which only urgent requests make long. */
  void setUrgentBacklog(int requestCount) {
    urgentAllowance = Math.min(requestCount / URGENT_BACKLOG_DIVISOR, MAX_URGENT_ALLOWANCE);
  }

  /** A surging session gets a smaller limit, unless it is nearly alone. */
  void setSurging(boolean isSurging) {
    this.isSurging = isSurging;
  }

  /**
   * The partition has decided {@code decidedCount} requests, {@code confirmedCount} of them ours.
   */
  void recordProgress(long confirmedCount, long decidedCount) {
    confirmedSum = SHARE_DECAY * confirmedSum + confirmedCount;
    decidedSum =
        SHARE_DECAY * decidedSum
            + Math.clamp(decidedCount, confirmedCount, MAX_DECIDED_PER_CONFIRMED * confirmedCount);
  }

  /** Takes the round trip of a request that was the last of {@code unansweredCount} when sent. */
  void recordReply(long unansweredCount, long roundTripNs) {
    minRoundTripNs = Math.min(minRoundTripNs, roundTripNs);
    double share = confirmedSum / Math.max(1, decidedSum);
    boolean isThrottled = isSurging && share < MIN_SOLE_SESSION_SHARE;
    int sharedPart = (int) (share * (isThrottled ? SURGE_SHARED_ALLOWANCE : SHARED_ALLOWANCE));
    // The minimum covers the distances, and the commit delay the present state of disks and cores.
    // A surge itself raises the commit delay, which would then enlarge the limit.
    long coveredNs =
        isThrottled
            ? minRoundTripNs
            : Math.min(minRoundTripNs + commitDelayNs, 2 * roundTripNs) + ALLOWANCE_NS;
    long sample =
        MIN_ALLOWANCE
            + Math.max(sharedPart, urgentAllowance)
            + unansweredCount * coveredNs / Math.max(1, roundTripNs);
    limit += (Math.min(sample, Limits.SESSION_WINDOW) - limit) / SMOOTHING_DIVISOR;
  }

  int getLimit() {
    return (int) limit;
  }
}
