package dev.orderpipe.control.policy;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.EjectionCause;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives up the view if the leader loses datagrams, a peer is healthy, and the third member's fault
 * prevents an ejection. Only the leader's datagrams have no second copy. Runs after {@link
 * MembershipPolicy}, and logs no record.
 *
 * <p>All three members must be live. With two, every commit needs the lossy member in any case, and
 * its loss cannot be distinguished from that of the whole network.
 */
public final class HandoverPolicy implements Policy {
  /** Bounds the rate of view changes if the members' assessments differ. */
  private static final long MIN_VIEW_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

  private final NodeId leader;
  private final Consumer<String> abdication;
  private final long earliestHandoverNs;

  /** {@code abdication} takes the cause for which the leader gives up its view. */
  public HandoverPolicy(NodeId leader, Consumer<String> abdication, long nowNs) {
    this.leader = leader;
    this.abdication = abdication;
    earliestHandoverNs = nowNs + MIN_VIEW_DURATION_NS;
  }

  @Override
  public @Nullable ControlRecord selectRecord(
      SequencerState state, ClusterHealth health, long nowNs) {
    if (nowNs >= earliestHandoverNs
        && isLoss(health.getFault(leader))
        && !state.getMembership().isEjected(leader)
        && health.countNodes(Role.SEQUENCER, NodeCondition.LIVE) == NodeId.GROUP_SIZE
        && (isHealthy(leader.getPeer(0), state, health)
            || isHealthy(leader.getPeer(1), state, health))) {
      abdication.accept("the leader loses datagrams and cannot be ejected");
    }
    return null;
  }

  private static boolean isLoss(EjectionCause fault) {
    return fault == EjectionCause.INBOUND_LOSS || fault == EjectionCause.OUTBOUND_LOSS;
  }

  private static boolean isHealthy(NodeId peer, SequencerState state, ClusterHealth health) {
    return !state.getMembership().isEjected(peer)
        && health.getCondition(peer) == NodeCondition.LIVE
        && health.getFault(peer) == EjectionCause.NONE;
  }
}
