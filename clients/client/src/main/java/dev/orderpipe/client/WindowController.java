package dev.orderpipe.client;

import dev.orderpipe.protocol.Limits;

/**
 * Limits a session's unanswered requests to those that it gets decided in one base delay, plus an
 * allowance. The base delay contains no queue of the stages, so the allowance is all that a busy
 * session keeps in front of the others, and busy sessions get equal rates. See
 * journal/admission.md.
 */
final class WindowController {
  /** Decides the session's part of {@link #SHARED_ALLOWANCE}. */
  enum Load {
    NORMAL,
    /** It gives up throughput for the sake of the others' delay. */
    FLOOD,
    /** It has queued cancels that it cannot refuse, and that equal rates would delay for long. */
    URGENT_BACKLOG
  }

  /** Also the least limit. It must amortize the fixed cost of a round on the slowest machine. */
  static final int MIN_ALLOWANCE = 512;

  /**
   * Divided among the sessions by their rates. The stages work in parallel only on several large
   * batches, so a single session needs this many to use the capacity.
   */
  static final int SHARED_ALLOWANCE = 8192;

  /** A flooding session with a larger share has too few others to protect. */
  private static final double MAX_RESTRICTED_SHARE = 0.9;

  private static final int URGENT_WEIGHT = 2;

  /** Bounds the effect of an idle period on the share. */
  private static final int MAX_DECIDED_PER_CONFIRMED = 64;

  private static final int SMOOTHING_DIVISOR = 4;
  private static final double SHARE_DECAY = 15.0 / 16;

  private long minRoundTripNs = Long.MAX_VALUE;
  private long commitDelayNs;
  private Load load = Load.NORMAL;
  private long limit = MIN_ALLOWANCE;

  // Decaying sums: this session's requests, and those of all sessions.
  private double confirmedSum;
  private double decidedSum;

  /** Takes the leader's current time from a stamp to its commit. */
  void setCommitDelayNs(long delayNs) {
    commitDelayNs = delayNs;
  }

  void setLoad(Load load) {
    this.load = load;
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
    // The minimum covers the distances, and the commit delay the present state of disks and cores.
    long baseDelayNs = Math.min(minRoundTripNs + commitDelayNs, 2 * roundTripNs);
    long sample = getAllowance() + unansweredCount * baseDelayNs / Math.max(1, roundTripNs);
    limit += (Math.min(sample, Limits.SESSION_WINDOW) - limit) / SMOOTHING_DIVISOR;
  }

  int getLimit() {
    return (int) limit;
  }

  private long getAllowance() {
    double share = confirmedSum / Math.max(1, decidedSum);
    double part =
        switch (load) {
          case NORMAL -> share;
          case FLOOD -> share < MAX_RESTRICTED_SHARE ? 0 : share;
          case URGENT_BACKLOG -> Math.min(1, URGENT_WEIGHT * share);
        };
    return MIN_ALLOWANCE + (long) (part * SHARED_ALLOWANCE);
  }
}
