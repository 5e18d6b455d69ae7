package dev.orderpipe.consensus.view;

import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.MemberStatus;
import dev.orderpipe.consensus.state.Members;
import dev.orderpipe.consensus.state.ProtocolClock;
import dev.orderpipe.consensus.state.ViewState;
import dev.orderpipe.protocol.NodeId;
import java.util.concurrent.TimeUnit;

/**
 * Selects the next view, and thereby its leader. Safety never depends on the choice. If two members
 * choose differently, the higher view prevails.
 */
public final class LeaderSelection {
  /** The reasons not to lead, from the weakest to the strongest. */
  private enum Objection {
    NONE,
    /** Its code is not yet compiled. On one core it would take seconds to answer all gateways. */
    WARMING_UP,
    RECENTLY_SLOW,
    SLOW,
    EXCLUDED,
    /** Once the leader has failed, every commit needs an excluded member in any case. */
    WARMING_UP_AT_FAILOVER,
    CURRENT_LEADER,
    UNPROVEN,
    LAGGING,
    DISK_STALLED,
    UNREACHABLE
  }

  /** Earlier refusals in a view may come from the backlog that its predecessor has left. */
  private static final long MIN_VIEW_DURATION_NS = TimeUnit.SECONDS.toNanos(2);

  private static final long REFUSAL_VALIDITY_NS = TimeUnit.SECONDS.toNanos(1);

  private final boolean[] excludedReplicas = new boolean[NodeId.GROUP_SIZE];
  private final ViewState view;
  private final Members members;
  private final ProtocolClock clock;
  private final boolean defersHandover;
  private long viewStartNs;
  private long refusalExpiryNs;
  private long saturationExpiryNs;

  public LeaderSelection(MemberContext context) {
    view = context.view();
    members = context.members();
    defersHandover = context.settings().defersHandover();
    clock = context.clock();
    view.addResetAction(
        () -> {
          viewStartNs = clock.getNowNs();
          refusalExpiryNs = 0;
        });
  }

  public void recordRefusal() {
    if (clock.getNowNs() - viewStartNs >= MIN_VIEW_DURATION_NS) {
      refusalExpiryNs = clock.getNowNs() + REFUSAL_VALIDITY_NS;
    }
  }

  public void recordSaturation() {
    saturationExpiryNs = clock.getNowNs() + REFUSAL_VALIDITY_NS;
  }

  /** Returns whether the load exceeds the capacity of a partition that runs at full speed. */
  boolean isSaturated() {
    return clock.getNowNs() < saturationExpiryNs;
  }

  /** Returns whether clients refuse requests, which costs more than any handover. */
  boolean areRequestsRefused() {
    return clock.getNowNs() < refusalExpiryNs;
  }

  public void setExcluded(int replicaIndex, boolean excluded) {
    excludedReplicas[replicaIndex] = excluded;
  }

  /** Returns the lowest of the later views whose leader meets the weakest objection. */
  long selectNextView() {
    long bestView = view.getNumber() + 1;
    for (long next = bestView + 1; next <= view.getNumber() + NodeId.GROUP_SIZE; next++) {
      if (findObjection(getLeader(next)).compareTo(findObjection(getLeader(bestView))) < 0) {
        bestView = next;
      }
    }
    return bestView;
  }

  boolean isLeaderExcluded() {
    return excludedReplicas[view.getLeaderReplicaIndex()];
  }

  boolean isLeaderLagging() {
    return isLagging(getLeader(view.getNumber()));
  }

  /** Returns whether the two peers could establish a view and commit without this member. */
  boolean canPeersTakeOver() {
    MemberStatus first = members.getFirstPeer();
    MemberStatus second = members.getSecondPeer();
    return canLead(first, second) || canLead(second, first);
  }

  /**
   * Returns whether the next leader would delay requests longer than a lossy or lagging one does.
   */
  boolean isSuccessorTooSlow() {
    return defersHandover && !areRequestsRefused() && getLeader(selectNextView()).isWarmingUp();
  }

  /** Returns whether a handover would pass the view to a member that is not slow. */
  boolean hasFastSuccessor(boolean acceptsRecentlySlow) {
    Objection limit = acceptsRecentlySlow ? Objection.RECENTLY_SLOW : Objection.WARMING_UP;
    return canPeersTakeOver()
        && !isSuccessorTooSlow()
        && findObjection(getLeader(selectNextView())).compareTo(limit) <= 0;
  }

  private boolean canLead(MemberStatus candidate, MemberStatus follower) {
    return findObjection(candidate).compareTo(Objection.RECENTLY_SLOW) <= 0
        && findObjection(follower).compareTo(Objection.EXCLUDED) <= 0
        && candidate.getView() == view.getNumber()
        && candidate.isReceivingFrom(follower.getReplicaIndex())
        && follower.isReceivingFrom(candidate.getReplicaIndex());
  }

  private Objection findObjection(MemberStatus candidate) {
    if (!members.isResponsive(candidate)
        || !candidate.isReceivingFrom(members.getSelf().getReplicaIndex())) {
      return Objection.UNREACHABLE;
    } else if (candidate.getFields().flags().diskStalled()) {
      return Objection.DISK_STALLED;
    } else if (isLagging(candidate)) {
      return Objection.LAGGING;
    } else if (!candidate.isProven()) {
      return Objection.UNPROVEN;
    } else if (candidate.getReplicaIndex() == view.getLeaderReplicaIndex()) {
      return Objection.CURRENT_LEADER;
    } else if (candidate.isWarmingUp() && !members.isResponsive(getLeader(view.getNumber()))) {
      return Objection.WARMING_UP_AT_FAILOVER;
    } else if (excludedReplicas[candidate.getReplicaIndex()]) {
      return Objection.EXCLUDED;
    } else if (candidate.getFields().flags().recentlySlow()) {
      return candidate.isSlow() ? Objection.SLOW : Objection.RECENTLY_SLOW;
    }
    return candidate.isWarmingUp() ? Objection.WARMING_UP : Objection.NONE;
  }

  private boolean isLagging(MemberStatus candidate) {
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      MemberStatus other = members.getStatus(replicaIndex);
      if (candidate.getLastIndex() + 1 < other.getFields().firstCachedIndex()) {
        return true;
      }
    }
    return candidate.getFields().flags().replaying();
  }

  private MemberStatus getLeader(long viewNumber) {
    return members.getStatus(ViewState.getLeaderReplicaIndex(viewNumber));
  }
}
