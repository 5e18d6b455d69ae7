package dev.orderpipe.consensus.recovery;

import dev.orderpipe.consensus.codec.Phase;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.MemberStatus;
import dev.orderpipe.consensus.state.Members;
import dev.orderpipe.consensus.state.ViewState;
import dev.orderpipe.io.PauseDetector;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a member join its view again, as after a restart, if it has been paused or cut off. It may
 * have resumed from a memory snapshot, or have missed that a peer did.
 */
public final class AbsenceMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(AbsenceMonitor.class);
  private static final Duration MAX_ABSENCE = Duration.ofSeconds(1);

  /** An operator's trust outlasts the start of a view, until the replicas have started too. */
  private static final long TRUST_DURATION_NS = 30_000_000_000L;

  private final MemberContext context;
  private final ViewState view;
  private final Members members;
  private final MemberRecovery recovery;
  private final PauseDetector pauses;
  private long isolationDeadlineNs = Long.MAX_VALUE;
  private long trustDeadlineNs = Long.MAX_VALUE;

  public AbsenceMonitor(MemberContext context, MemberRecovery recovery) {
    this.context = context;
    this.recovery = recovery;
    view = context.view();
    members = context.members();
    pauses = new PauseDetector(context.environment().getClock(), MAX_ABSENCE);
  }

  /** Must precede everything in a cycle that stamps, acknowledges or commits an entry. */
  public void doWork() {
    if (isAheadOfOwnLeadership(members.getFirstPeer())
        || isAheadOfOwnLeadership(members.getSecondPeer())) {
      restartIncarnation("a follower holds entries that this leader has forgotten");
    }
    // Not only on ticks: each status postpones the next one, so under load none is due.
    if (pauses.pollPause() && view.getPhase() != Phase.HANDSHAKE) {
      restartIncarnation("this process was paused, or its clock has stepped forward");
    }
    long nowNs = context.clock().getNowNs();
    if (members.isResponsive(members.getFirstPeer())
        || members.isResponsive(members.getSecondPeer())) {
      isolationDeadlineNs = nowNs + MAX_ABSENCE.toNanos();
    } else if (nowNs >= isolationDeadlineNs && view.getPhase() != Phase.HANDSHAKE) {
      isolationDeadlineNs = Long.MAX_VALUE;
      context.countEvent("log_isolations_total");
      view.resumeAfterIsolation();
    }
    if (view.getPhase() == Phase.ACTIVE) {
      trustDeadlineNs = Math.min(trustDeadlineNs, nowNs + TRUST_DURATION_NS);
    }
    if (nowNs >= trustDeadlineNs) {
      context.store().revokeTrust();
    }
  }

  private boolean isAheadOfOwnLeadership(MemberStatus peer) {
    return view.isDesignatedLeader()
        && view.getPhase() == Phase.ACTIVE
        && peer.isActiveIn(view.getNumber())
        && peer.getLastIndex() > context.getLog().getLastIndex();
  }

  /** The peers' statuses may be those of the snapshot, until they name the new incarnation. */
  private void restartIncarnation(String cause) {
    LOG.info("Joining view {} again: {}", view.getNumber(), cause);
    context.countEvent("log_resumptions_total");
    if (trustDeadlineNs != Long.MAX_VALUE) {
      context.store().revokeTrust();
    }
    recovery.incrementIncarnation();
    view.resumeAfterPause();
  }
}
