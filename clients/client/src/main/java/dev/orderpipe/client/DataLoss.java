package dev.orderpipe.client;

import dev.orderpipe.protocol.site.Timeline;
import java.util.List;

/**
 * The decisions that a gateway received from one partition, and that a promoted site lacks.
 *
 * @param timelineId that of the promoted site; see {@link Timeline#formatId}
 * @param forkSequence the last sequence number that it shares with the abandoned timeline
 * @param decisions in the order of their arrival; those of queries and commands are omitted
 * @param isComplete false if the gateway may have received further lost decisions that it has not
 *     kept
 */
public record DataLoss(
    int partition,
    long timelineId,
    long forkSequence,
    List<LostDecision> decisions,
    boolean isComplete) {
  public DataLoss {
    decisions = List.copyOf(decisions);
  }

  /** Returns whether the gateway is known to have lost nothing. */
  public boolean isEmpty() {
    return isComplete && decisions.isEmpty();
  }
}
