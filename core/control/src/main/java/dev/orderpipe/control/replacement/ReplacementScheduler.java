package dev.orderpipe.control.replacement;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.protocol.NodeId;

/**
 * Decides when a slot is due for a replacement. Every member keeps one across views, so a change of
 * leader restarts no delay. All times are the monitor's observed time, as for the policies.
 */
final class ReplacementScheduler {
  private final ReplacementContext context;
  private final SilenceTimers timers;
  private final CatchUpTimers catchUpTimers;

  ReplacementScheduler(ReplacementContext context) {
    this.context = context;
    timers = new SilenceTimers(context.replacement().delay());
    catchUpTimers = new CatchUpTimers(context.replacement().delay());
  }

  /** The silence that an isolated member observes proves nothing. */
  void recordAssessments(
      SequencerState state, ClusterHealth health, boolean isIsolated, long nowNs) {
    for (NodeId node : NodeId.ALL) {
      timers.recordAssessment(node, !isIsolated && ReplacementRules.isSilent(node, health), nowNs);
      catchUpTimers.recordAssessment(node, state.getMembership().isEjected(node), health, nowNs);
    }
  }

  /** A running node leaves only a spare, because an operator has chosen every other placement. */
  boolean isDue(NodeId node, long nowNs) {
    return timers.isDue(node, nowNs)
        || (catchUpTimers.isDue(node, nowNs)
            && timers.mayAttempt(node, nowNs)
            && context
                .replacement()
                .spares()
                .contains(context.channel().getAddress(node).getAddress()));
  }

  void recordFailure(NodeId node, long nowNs) {
    timers.recordFailure(node, nowNs);
  }

  void recordReplacement(NodeId node, long nowNs) {
    timers.recordReplacement(node, nowNs);
    catchUpTimers.recordReplacement(node, nowNs);
  }
}
