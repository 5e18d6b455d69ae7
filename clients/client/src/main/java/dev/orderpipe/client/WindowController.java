package dev.orderpipe.client;

import dev.orderpipe.protocol.Limits;

/**
 * Limits a session's unanswered requests to those that it gets decided in one base delay, plus
 * {@link #QUEUED_REQUEST_COUNT}. The base delay contains no queue of the stages, so the latter is
 * all that a flooding session keeps in front of the others, and flooding sessions get equal rates.
 * See journal/admission.md.
 */
final class WindowController {
  /** Also the least limit. It must amortize the fixed cost of a round on the slowest machine. */
  static final int QUEUED_REQUEST_COUNT = 512;

  private static final int SMOOTHING_DIVISOR = 4;

  private long minRoundTripNs = Long.MAX_VALUE;
  private long commitDelayNs;
  private long limit = QUEUED_REQUEST_COUNT;

  /** Takes the leader's current time from a stamp to its commit. */
  void setCommitDelayNs(long delayNs) {
    commitDelayNs = delayNs;
  }

  /** Takes the round trip of a request that was the last of {@code unansweredCount} when sent. */
  void recordReply(long unansweredCount, long roundTripNs) {
    minRoundTripNs = Math.min(minRoundTripNs, roundTripNs);
    // The minimum covers the distances, and the commit delay the present state of disks and cores.
    long baseDelayNs = Math.min(minRoundTripNs + commitDelayNs, 2 * roundTripNs);
    long sample = QUEUED_REQUEST_COUNT + unansweredCount * baseDelayNs / Math.max(1, roundTripNs);
    limit += (Math.min(sample, Limits.SESSION_WINDOW) - limit) / SMOOTHING_DIVISOR;
  }

  int getLimit() {
    return (int) limit;
  }
}
