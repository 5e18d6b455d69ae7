package dev.orderpipe.consensus;

import dev.orderpipe.consensus.codec.Phase;
import dev.orderpipe.consensus.store.LocalLog;
import dev.orderpipe.consensus.store.VoteStore;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a member from its promise to the active phase. The leader copies the best log of a quorum,
 * and a follower copies the leader's. Each claims the view for its log only when that copy is
 * durable, because the claim outranks all logs of earlier views.
 */
final class ViewStart {
  private static final Logger LOG = LoggerFactory.getLogger(ViewStart.class);

  private enum Step {
    FINDING_SOURCE,
    COPYING,
    MERGING,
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
  private Step step = Step.FINDING_SOURCE;
  private long targetIndex;
  private long targetFrameNumber;

  ViewStart(MemberContext context, LogMatcher matcher, TailMerge tailMerge) {
    this.context = context;
    this.matcher = matcher;
    this.tailMerge = tailMerge;
    view = context.view();
    log = context.getLog();
    votes = context.store().getVotes();
    view.addResetAction(() -> step = Step.FINDING_SOURCE);
  }

  /** Returns 1 if a step was completed, otherwise 0. */
  int doWork() {
    if (!votes.isDurable()
        || log.isFrozen()
        || view.getPhase() == Phase.HANDSHAKE
        || view.getAbdicationCause() != null) {
      return 0;
    }
    Step previousStep = step;
    step =
        switch (step) {
          case FINDING_SOURCE -> view.isLeaderSlot() ? collectVotes() : awaitLeader();
          case COPYING -> awaitCopy();
          case MERGING -> tailMerge.continueMerge() ? startLogSync() : step;
          case SYNCING_LOG -> awaitLogSync();
          case SYNCING_VOTE -> activate();
          case DONE -> step;
        };
    return step == previousStep ? 0 : 1;
  }

  private Step collectVotes() {
    List<MemberStatus> voters = new ArrayList<>();
    for (MemberStatus member : context.members().getAll()) {
      if (member.isVotingIn(view.getNumber()) && context.members().isResponsive(member)) {
        voters.add(member);
      }
    }
    if (!voters.contains(context.members().getSelf()) || !LogSelection.isQuorum(voters)) {
      return step;
    }
    MemberStatus best = LogSelection.selectBestLog(voters);
    if (best == null) {
      LOG.error("Two or more logs are unformatted, old or corrupt; see docs/replicated-log.md");
      context.countEvent("log_unsafe_quorums_total");
      return Step.DONE;
    }
    return startCopy(best);
  }

  private Step awaitLeader() {
    MemberStatus leader = context.members().getStatus(view.getLeaderSlot());
    if (!leader.isActiveIn(view.getNumber())) {
      return step;
    }
    context.reorderBuffer().clear();
    if (context.store().isProven() && votes.getVote().logView() == view.getNumber()) {
      // The log is a prefix of the leader's. It is acknowledged, so none of it may be truncated.
      matcher.start(leader);
      matcher.matchDigest(log.getLastIndex(), log.getLastDigest());
      return activate();
    }
    view.startCatchingUp();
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
      }
      return step;
    }
    log.truncateAfter(matcher.getMatchedIndex());
    if (!view.isLeaderSlot()) {
      return startLogSync();
    }
    matcher.stop();
    tailMerge.start();
    return Step.MERGING;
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
    if (view.isLeaderSlot()) {
      context.reorderBuffer().clear();
    }
    view.activate(log.getLastIndex());
    return Step.DONE;
  }
}
