package dev.orderpipe.consensus.view;

import static dev.orderpipe.io.Invariants.check;

import dev.orderpipe.consensus.codec.Phase;
import dev.orderpipe.consensus.recovery.WitnessCheck;
import dev.orderpipe.consensus.recovery.WitnessRequirement;
import dev.orderpipe.consensus.replication.LogMatcher;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.MemberStatus;
import dev.orderpipe.consensus.state.Members;
import dev.orderpipe.consensus.state.ViewState;
import dev.orderpipe.consensus.store.LocalLog;
import dev.orderpipe.consensus.store.VoteStore;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a member from its promise to the active phase. The leader copies the best log of a quorum,
 * and a follower copies the leader's. Each claims the view for its log only when that copy is
 * durable, because the claim outranks all logs of earlier views.
 */
public final class ViewStart {
  private static final Logger LOG = LoggerFactory.getLogger(ViewStart.class);

  private enum Step {
    FINDING_SOURCE,
    RESUMING,
    COPYING,
    MERGING,
    VERIFYING,
    SYNCING_LOG,
    SYNCING_VOTE,
    DONE
  }

  private final MemberContext context;
  private final ViewState view;
  private final LocalLog log;
  private final VoteStore votes;
  private final LogMatcher matcher;
  private final TailMerge tailMerge;
  private final VoterSelection voterSelection;
  private final WitnessCheck witnesses;
  private List<MemberStatus> voters = List.of();
  private Step step = Step.FINDING_SOURCE;
  private long targetIndex;
  private long targetFrameNumber;

  public ViewStart(
      MemberContext context,
      LogMatcher matcher,
      TailMerge tailMerge,
      VoterSelection voterSelection,
      WitnessCheck witnesses) {
    this.voterSelection = voterSelection;
    this.witnesses = witnesses;
    this.context = context;
    this.matcher = matcher;
    this.tailMerge = tailMerge;
    view = context.view();
    log = context.getLog();
    votes = context.store().getVotes();
    view.addResetAction(() -> step = Step.FINDING_SOURCE);
  }

  /** Returns 1 if a step was completed, otherwise 0. */
  public int doWork() {
    if (!votes.isDurable()
        || log.isFrozen()
        || view.getPhase() == Phase.HANDSHAKE
        || view.getAbdicationCause() != null) {
      return 0;
    }
    Step previousStep = step;
    step =
        switch (step) {
          case FINDING_SOURCE -> view.isDesignatedLeader() ? collectVotes() : awaitLeader();
          case RESUMING -> awaitResumption();
          case COPYING -> awaitCopy();
          case MERGING -> tailMerge.continueMerge() ? Step.VERIFYING : step;
          case VERIFYING -> view.isDesignatedLeader() ? verifyLeaderLog() : verifyFollowerLog();
          case SYNCING_LOG -> awaitLogSync();
          case SYNCING_VOTE -> activate();
          case DONE -> step;
        };
    return step == previousStep ? 0 : 1;
  }

  private Step collectVotes() {
    voters = voterSelection.listVoters();
    if (!voters.contains(context.members().getSelf()) || !LogSelection.isQuorum(voters)) {
      return step;
    }
    MemberStatus best = LogSelection.selectBestLog(voters);
    if (best == null) {
      LOG.error("Two or more logs are unformatted, old or corrupt; see docs/operating/outages.md");
      context.countEvent("log_unsafe_quorums_total");
      return Step.DONE;
    }
    if (voters.stream().anyMatch(MemberStatus::wasAbsent)) {
      witnesses.restart(); // Earlier responses may precede entries that a voter has forgotten.
    }
    return startCopy(best);
  }

  private Step awaitLeader() {
    MemberStatus leader = context.members().getStatus(view.getLeaderReplicaIndex());
    if (!leader.isActiveIn(view.getNumber()) || !context.members().isInContact(leader)) {
      return step;
    }
    witnesses.restart();
    context.reorderBuffer().clear();
    view.startCatchingUp();
    if (context.store().isProven() && votes.getVote().logView() == view.getNumber()) {
      // The log is a prefix of the leader's. It is acknowledged, so none of it may be truncated.
      matcher.start(leader);
      matcher.matchDigest(log.getLastIndex(), log.getLastDigest());
      targetIndex = leader.getLastIndex();
      return Step.RESUMING;
    }

    return startCopy(leader);
  }

  /** After a handshake, the leader's last index covers all that this member ever acknowledged. */
  private Step startCopy(MemberStatus source) {
    matcher.start(source);
    targetIndex = source.getLastIndex();
    return Step.COPYING;
  }

  private Step awaitCopy() {
    if (matcher.getMatchedIndex() < targetIndex) {
      MemberStatus source = matcher.getSource();
      if (source == null || !context.members().isResponsive(source)) {
        view.abdicate("the voter with the best log has failed");
      } else if (view.isDesignatedLeader()
          && voterSelection.omitIfStalled(source, matcher.getMatchedIndex() + 1)) {
        matcher.stop();
        context.reorderBuffer().clear(); // It may hold entries of the omitted log.
        return Step.FINDING_SOURCE;
      }
      return step;
    }
    log.truncateAfter(matcher.getMatchedIndex());
    if (!view.isDesignatedLeader()) {
      return Step.VERIFYING;
    }
    matcher.stop();
    tailMerge.start();
    return Step.MERGING;
  }

  /** A reverted disk lacks entries that this member has acknowledged, so it copies them first. */
  private Step awaitResumption() {
    return matcher.getMatchedIndex() >= targetIndex && mayFollow() ? activate() : step;
  }

  /** Precedes the claim of the view, which would outrank the absent member's intact log. */
  private Step verifyLeaderLog() {
    if (witnesses.acceptsLog(WitnessRequirement.selectFor(voters))) {
      voters.forEach(this::checkLogCovers);
      return startLogSync();
    }
    if (witnesses.isBlocking()) {
      voterSelection.readmitVoter();
    }
    return voters.containsAll(voterSelection.listVoters()) ? step : Step.FINDING_SOURCE;
  }

  private void checkLogCovers(MemberStatus voter) {
    long commitIndex = voter.getFields().commitIndex();
    check(
        !voter.isVotingIn(view.getNumber())
            || !voter.isProven()
            || log.getLastIndex() >= commitIndex,
        "a view starts with every entry that a voter has committed",
        log.getLastIndex(),
        commitIndex);
  }

  private Step verifyFollowerLog() {
    return mayFollow() ? startLogSync() : step;
  }

  /** A reverted member may have forgotten a later view, and must not follow a deposed leader. */
  private boolean mayFollow() {
    if (!view.wasAbsent()) {
      return true;
    }
    Members members = context.members();
    MemberStatus leader = members.getStatus(view.getLeaderReplicaIndex());
    MemberStatus other = members.getOtherPeer(leader);
    if (!isInView(other)) {
      return witnesses.acceptsLog(WitnessRequirement.selectFor(List.of(members.getSelf(), leader)));
    }
    return other.isActiveIn(view.getNumber()) || witnesses.acceptsLog(WitnessRequirement.NONE);
  }

  private boolean isInView(MemberStatus peer) {
    return context.members().isInContact(peer)
        && peer.hasCompletedHandshake()
        && peer.getView() == view.getNumber();
  }

  private Step startLogSync() {
    targetIndex = log.getLastIndex();
    targetFrameNumber = log.getTruncationFrameNumber();
    return Step.SYNCING_LOG;
  }

  private Step awaitLogSync() {
    if (log.getDurableIndex() < targetIndex || log.getDurableFrameNumber() < targetFrameNumber) {
      return step;
    }
    votes.setVote(votes.getVote().withInstalledView(log.getDurableFrameNumber()));
    context.store().markProven();
    return Step.SYNCING_VOTE;
  }

  private Step activate() {
    check(context.store().isProven(), "a member is active only with a proven disk");
    check(
        votes.getVote().logView() == view.getNumber(),
        "a member is active only with the log of its view",
        votes.getVote().logView(),
        view.getNumber());
    if (view.isDesignatedLeader()) {
      context.reorderBuffer().clear();
    }
    view.activate(log.getLastIndex());
    return Step.DONE;
  }
}
