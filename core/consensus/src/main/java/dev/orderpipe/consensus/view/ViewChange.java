package dev.orderpipe.consensus.view;

import dev.orderpipe.consensus.codec.Phase;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.MemberStatus;
import dev.orderpipe.consensus.state.Members;
import dev.orderpipe.consensus.state.ProtocolClock;
import dev.orderpipe.consensus.state.ViewState;
import dev.orderpipe.protocol.NodeId;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this member leaves its view: when it and one peer suspect the leader, or when a peer
 * is already in a later view. A leader that has abdicated suspects itself.
 */
public final class ViewChange {
  /** After this member's own pause, the leader needs a heartbeat to notice that it is back. */
  private static final long UNHEARD_HEARTBEAT_COUNT = 3;

  private final ProtocolClock clock;
  private final ViewState view;
  private final Members members;
  private final LeaderSelection selection;
  private final ProgressTimer progressTimer;
  private final Abdication abdication;
  private long unheardDeadlineNs = Long.MAX_VALUE;

  public ViewChange(MemberContext context, LeaderSelection selection, SlownessDetector slowness) {
    this.selection = selection;
    clock = context.clock();
    view = context.view();
    members = context.members();
    progressTimer = new ProgressTimer(context);
    abdication = new Abdication(context, progressTimer, selection, slowness);
    view.addResetAction(this::resetTimers);
  }

  public boolean isSuspectingLeader() {
    return view.getPhase() != Phase.HANDSHAKE && findSuspicionCause() != null;
  }

  public void doWork() {
    if (view.getPhase() == Phase.HANDSHAKE) {
      return;
    }
    joinLaterView(members.getFirstPeer());
    joinLaterView(members.getSecondPeer());
    checkLeaderReception();
    progressTimer.doWork();
    abdication.doWork();
    if (isSuspecting(members.getFirstPeer()) || isSuspecting(members.getSecondPeer())) {
      String cause = findSuspicionCause();
      if (cause != null && LogSelection.isQuorum(listPossibleVoters())) {
        long latenessNs =
            members.getDetector(view.getLeaderReplicaIndex()).getLatenessNs(clock.getNowNs());
        view.enterView(
            selection.selectNextView(),
            view.isDesignatedLeader() || latenessNs <= 0
                ? cause
                : cause
                    + "; its status is "
                    + TimeUnit.NANOSECONDS.toMillis(latenessNs)
                    + " ms late");
      }
    }
  }

  private void resetTimers() {
    unheardDeadlineNs = Long.MAX_VALUE;
    members.getDetector(view.getLeaderReplicaIndex()).startGracePeriod(clock.getNowNs());
  }

  private void checkLeaderReception() {
    MemberStatus leader = members.getStatus(view.getLeaderReplicaIndex());
    if (leader.isReceivingFrom(members.getSelf().getReplicaIndex())) {
      unheardDeadlineNs = Long.MAX_VALUE;
    } else {
      long timeoutNs = UNHEARD_HEARTBEAT_COUNT * leader.getFields().heartbeatIntervalNs();
      unheardDeadlineNs = Math.min(unheardDeadlineNs, clock.getNowNs() + timeoutNs);
    }
  }

  /**
   * A member that has left a working view alone cannot return to it. The leader then starts a still
   * later view of its own, and its follower waits for that.
   */
  private void joinLaterView(MemberStatus peer) {
    if (peer.getView() <= view.getNumber()) {
      return;
    }
    String cause = findSuspicionCause();
    MemberStatus other = members.getOtherPeer(peer);
    boolean viewWorks =
        cause == null
            && view.getPhase() == Phase.ACTIVE
            && peer.getReplicaIndex() != view.getLeaderReplicaIndex()
            && members.isFollowing(other, view.getNumber())
            && !other.isSuspecting(view.getNumber());
    if (!viewWorks) {
      view.enterView(peer.getView(), cause == null ? "a peer has entered that view" : cause);
    } else if (view.isDesignatedLeader()) {
      view.enterView(
          peer.getView() + Math.floorMod(view.getNumber() - peer.getView(), NodeId.GROUP_SIZE),
          peer + " has promised a later view");
    }
  }

  private @Nullable String findSuspicionCause() {
    MemberStatus leader = members.getStatus(view.getLeaderReplicaIndex());
    if (view.isDesignatedLeader()) {
      return view.getAbdicationCause();
    } else if (!members.isResponsive(leader)) {
      return "the leader is silent";
    } else if (!leader.hasCompletedHandshake() || leader.isSuspecting(view.getNumber())) {
      return "the leader has given up the view";
    } else if (clock.getNowNs() >= unheardDeadlineNs) {
      return "the leader receives nothing from this member";
    }
    return progressTimer.isExpired() ? "the view was not established within the timeout" : null;
  }

  /** A resumed leader would select an outdated next view from the statuses that waited for it. */
  private boolean isSuspecting(MemberStatus peer) {
    return peer.isSuspecting(view.getNumber())
        && (view.isDesignatedLeader() ? members.isInContact(peer) : members.isResponsive(peer));
  }

  private List<MemberStatus> listPossibleVoters() {
    return members.getAll().stream()
        .filter(member -> member.hasCompletedHandshake() && members.isResponsive(member))
        .toList();
  }
}
