package dev.orderpipe.control.policy;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.control.state.Membership;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.record.EjectionCause;
import java.util.concurrent.TimeUnit;

/** Detects the time from the return of a silent node until its readmission. */
public final class RejoinDetector {
  /** A node that copies its whole state, or never catches up, must not slow the rounds for long. */
  static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(15);

  private long deadlineNs = Long.MAX_VALUE;

  /** Must be called periodically. */
  public boolean pollRejoining(Membership membership, ClusterHealth health, long nowNs) {
    for (int i = 0; i < NodeId.COUNT; i++) {
      NodeId node = NodeId.ALL.get(i);
      if (membership.getCause(node) == EjectionCause.SILENCE
          && health.getCondition(node) != NodeCondition.UNRESPONSIVE
          && health.getFault(node) != EjectionCause.SILENCE) {
        deadlineNs = Math.min(deadlineNs, nowNs + TIMEOUT_NS);
        return nowNs < deadlineNs;
      }
    }
    deadlineNs = Long.MAX_VALUE;
    return false;
  }
}
