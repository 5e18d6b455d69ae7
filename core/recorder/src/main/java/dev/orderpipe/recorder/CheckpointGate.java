package dev.orderpipe.recorder;

import java.util.concurrent.TimeUnit;

/**
 * Delays this sequencer's report of a checkpoint until its record is durable through it. After a
 * cold start the stages recompute only the decisions that follow the stable checkpoint, so two
 * records must hold all earlier ones.
 */
final class CheckpointGate {
  /**
   * Bounds the log and the wait of a rejoining replica. A slow record can catch up for as long as
   * the log is kept and the reply replicas hold its decisions, which is over a minute at peak load.
   */
  private static final long TIMEOUT_NS = TimeUnit.MINUTES.toNanos(5);

  private long releasedIndex;
  private long reportedIndex;
  private long deadlineNs = Long.MAX_VALUE;

  long getReportedIndex() {
    return reportedIndex;
  }

  /**
   * Decides whether the checkpoint at {@code snapshotIndex} may be reported.
   *
   * @param isReleased whether the record is durable through it, or cannot be written
   * @param isUndecided whether the reply stage is known not to have reached it
   */
  void update(long snapshotIndex, boolean isReleased, boolean isUndecided, long nowNs) {
    // A report after the timeout is withdrawn if the stages turn out to be still replaying.
    deadlineNs =
        isReleased || isUndecided ? Long.MAX_VALUE : Math.min(deadlineNs, nowNs + TIMEOUT_NS);
    releasedIndex = isReleased ? snapshotIndex : releasedIndex;
    reportedIndex = nowNs >= deadlineNs ? snapshotIndex : releasedIndex;
  }
}
