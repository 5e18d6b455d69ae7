package dev.orderpipe.control.policy;

import static dev.orderpipe.protocol.record.EjectionCause.DIGEST_MISMATCH;
import static dev.orderpipe.protocol.record.EjectionCause.LAG;
import static dev.orderpipe.protocol.record.EjectionCause.NONE;
import static dev.orderpipe.protocol.record.EjectionCause.SILENCE;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecord.MembershipChanged;
import dev.orderpipe.control.state.Membership;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.record.EjectionCause;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Ejects faulty nodes, readmits them after a probation, and recalls them when a peer fails. */
public final class MembershipPolicy implements Policy {
  private static final long SILENCE_PROBATION_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long PROBATION_NS = TimeUnit.SECONDS.toNanos(1);

  /** By node index: the last time at which the node was faulty or not live. */
  private final long[] probationStartNs = new long[NodeId.COUNT];

  public MembershipPolicy(long nowNs) {
    Arrays.fill(probationStartNs, nowNs);
  }

  @Override
  public @Nullable ControlRecord selectRecord(
      SequencerState state, ClusterHealth health, long nowNs) {
    Membership membership = state.getMembership();
    MembershipChanged change = null;
    for (NodeId node : NodeId.ALL) {
      if (health.getFault(node) != NONE || !isLive(node, health)) {
        probationStartNs[node.index()] = nowNs;
      }
      EjectionCause cause =
          membership.isEjected(node)
              ? reviewEjectedNode(node, membership, health, nowNs)
              : reviewAdmittedNode(node, membership, health);
      if (change == null && cause != membership.getCause(node)) {
        change = new MembershipChanged(node, cause);
      }
    }
    return change;
  }

  private static EjectionCause reviewAdmittedNode(
      NodeId node, Membership membership, ClusterHealth health) {
    EjectionCause fault = health.getFault(node);
    if (fault == NONE || isFailure(fault)) {
      return fault;
    }
    boolean peersLive = isLive(node.getPeer(0), health) && isLive(node.getPeer(1), health);
    return peersLive && !isNeededForMajority(node, membership, health) ? fault : NONE;
  }

  private EjectionCause reviewEjectedNode(
      NodeId node, Membership membership, ClusterHealth health, long nowNs) {
    EjectionCause cause = membership.getCause(node);
    EjectionCause fault = health.getFault(node);
    if (isFailure(fault)) {
      return fault == DIGEST_MISMATCH ? fault : cause;
    }
    if (isLive(node, health) && isNeededForMajority(node, membership, health)) {
      return NONE;
    }
    if ((cause == SILENCE || cause == LAG) && fault != NONE && isLive(node, health)) {
      return fault;
    }
    long probationNs =
        cause == SILENCE
            ? SILENCE_PROBATION_NS
            : Backoff.getDelayNs(PROBATION_NS, membership.getEjectionCount(node) - 1);
    return nowNs - probationStartNs[node.index()] >= probationNs ? NONE : cause;
  }

  private static boolean isNeededForMajority(
      NodeId node, Membership membership, ClusterHealth health) {
    return !isUsable(node.getPeer(0), membership, health)
        || !isUsable(node.getPeer(1), membership, health);
  }

  private static boolean isUsable(NodeId node, Membership membership, ClusterHealth health) {
    return !membership.isEjected(node)
        && health.getCondition(node).isProgressing()
        && !isFailure(health.getFault(node));
  }

  /** Returns whether the fault makes a node useless; loss and lag only make it slow. */
  private static boolean isFailure(EjectionCause fault) {
    return fault == SILENCE || fault == DIGEST_MISMATCH;
  }

  private static boolean isLive(NodeId node, ClusterHealth health) {
    return health.getCondition(node) == NodeCondition.LIVE;
  }
}
