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
        // Probation starts at the last lost packet, because an idle cluster clears that fault
        // seconds later.
        boolean hasOnlyLoss = isLoss(health.getFault(node)) && isLive(node, health);
        long lastFaultNs = nowNs - (hasOnlyLoss ? health.getLossFreeNs(node) : 0);
        probationStartNs[node.index()] = Math.max(probationStartNs[node.index()], lastFaultNs);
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
    boolean firstActive = isActive(node.getPeer(0), membership, health);
    boolean secondActive = isActive(node.getPeer(1), membership, health);
    boolean hasActivePeers =
        isLoss(fault) ? firstActive || secondActive : firstActive && secondActive;
    return hasActivePeers && !mustBeAdmitted(node, fault, membership, health) ? fault : NONE;
  }

  private EjectionCause reviewEjectedNode(
      NodeId node, Membership membership, ClusterHealth health, long nowNs) {
    EjectionCause cause = membership.getCause(node);
    EjectionCause fault = health.getFault(node);
    if (isFailure(fault)) {
      return fault == DIGEST_MISMATCH ? fault : cause;
    }
    if (isLive(node, health) && mustBeAdmitted(node, cause, membership, health)) {
      return NONE;
    }
    if ((cause == SILENCE || cause == LAG) && fault != NONE && isLive(node, health)) {
      return fault;
    }
    long probationNs =
        cause == SILENCE
            ? SILENCE_PROBATION_NS
            : Backoff.getDelayNs(PROBATION_NS, membership.getEjectionCount(node) - 1);
    return fault == NONE && nowNs - probationStartNs[node.index()] >= probationNs ? NONE : cause;
  }

  /**
   * Returns whether the group needs {@code node}: a peer has failed or is ejected. If {@code cause}
   * is packet loss, one ejected peer does not count while the other peer is active.
   */
  private static boolean mustBeAdmitted(
      NodeId node, EjectionCause cause, Membership membership, ClusterHealth health) {
    boolean hasEjectedPeer =
        membership.isEjected(node.getPeer(0)) || membership.isEjected(node.getPeer(1));
    boolean hasActivePeer =
        isActive(node.getPeer(0), membership, health)
            || isActive(node.getPeer(1), membership, health);
    return hasFailed(node.getPeer(0), health)
        || hasFailed(node.getPeer(1), health)
        || (hasEjectedPeer && !(isLoss(cause) && hasActivePeer));
  }

  private static boolean hasFailed(NodeId node, ClusterHealth health) {
    return !health.getCondition(node).isProgressing() || isFailure(health.getFault(node));
  }

  private static boolean isActive(NodeId node, Membership membership, ClusterHealth health) {
    return !membership.isEjected(node) && isLive(node, health);
  }

  private static boolean isLoss(EjectionCause fault) {
    return fault == EjectionCause.INBOUND_LOSS || fault == EjectionCause.OUTBOUND_LOSS;
  }

  /** Returns whether the fault makes a node useless; loss and lag only make it slow. */
  private static boolean isFailure(EjectionCause fault) {
    return fault == SILENCE || fault == DIGEST_MISMATCH;
  }

  private static boolean isLive(NodeId node, ClusterHealth health) {
    return health.getCondition(node) == NodeCondition.LIVE;
  }
}
