package dev.orderpipe.replica;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a loaded replica has caught up. Under load it may never reach the newest batch, so
 * it works in rounds: each ends at the batch that was newest when it began, and a short one is the
 * last. From then on the sequencer judges the replica's lag.
 */
final class CatchUpDetector {
  private static final long MAX_LAST_ROUND_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long NO_ROUND = -1;

  private long roundEndIndex = NO_ROUND;
  private long roundStartNs;
  private boolean caughtUp;
  private boolean ejectedForSilence;

  /** An outage leaves a backlog whose output the peers have sent, so the rounds start again. */
  void setEjectedForSilence(boolean ejected) {
    if (ejected && !ejectedForSilence) {
      caughtUp = false;
      roundEndIndex = NO_ROUND;
    }
    ejectedForSilence = ejected;
  }

  void recordProgress(long appliedIndex, long newestIndex, long nowNs) {
    if (caughtUp || appliedIndex < roundEndIndex) {
      return;
    }
    caughtUp =
        appliedIndex >= newestIndex
            || (roundEndIndex != NO_ROUND && nowNs - roundStartNs <= MAX_LAST_ROUND_NS);
    roundEndIndex = newestIndex;
    roundStartNs = nowNs;
  }

  boolean isCaughtUp() {
    return caughtUp;
  }
}
