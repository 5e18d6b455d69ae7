package dev.orderpipe.consensus.replication;

import static dev.orderpipe.io.Invariants.check;

import dev.orderpipe.consensus.codec.Phase;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.MemberStatus;
import dev.orderpipe.consensus.state.Members;
import dev.orderpipe.consensus.state.ViewState;
import dev.orderpipe.consensus.store.LocalLog;
import dev.orderpipe.protocol.NodeId;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Commits the entries that two members hold on disk in the current view. This member's own mark
 * counts only once published, because the proof record then covers it.
 */
public final class CommitTracker {
  private final LocalLog log;
  private final ViewState view;
  private final Members members;
  private final LogMatcher matcher;
  private final AtomicLong commitGauge;

  public CommitTracker(MemberContext context, LogMatcher matcher) {
    this.matcher = matcher;
    log = context.getLog();
    view = context.view();
    members = context.members();
    commitGauge = context.registerMetric("log_commit_index");
  }

  public void advanceCommitIndex() {
    long index = NodeId.getMajorityMark(getMark(0), getMark(1), getMark(2));
    MemberStatus source = matcher.getSource();
    if (source != null) {
      index = Math.max(index, source.getFields().commitIndex());
    }
    log.advanceCommitIndex(Math.min(index, getVerifiedIndex()));
    commitGauge.setRelease(log.getCommitIndex());
  }

  /**
   * Returns the index through which two members hold the local log in the current view, on disk or
   * in memory. A view change keeps those entries unless both members fail.
   */
  public long getReplicatedIndex() {
    if (view.getPhase() != Phase.ACTIVE) {
      return log.getCommitIndex();
    }
    if (!view.isDesignatedLeader()) {
      return matcher.getMatchedIndex();
    }
    long receivedIndex =
        Math.max(
            getReceivedIndex(members.getFirstPeer()), getReceivedIndex(members.getSecondPeer()));
    return Math.max(receivedIndex, log.getCommitIndex());
  }

  private long getReceivedIndex(MemberStatus follower) {
    return follower.isActiveIn(view.getNumber())
        ? Math.min(follower.getLastIndex(), log.getLastIndex())
        : 0;
  }

  private long getMark(int replicaIndex) {
    MemberStatus member = members.getStatus(replicaIndex);
    if (!member.isActiveIn(view.getNumber())) {
      return 0;
    }
    long index = member.getFields().durableIndex();
    if (index <= getVerifiedIndex() && log.hasDigest(index)) {
      check(
          log.getDigest(index) == member.getFields().durableDigest(),
          "the logs of one view are equal",
          replicaIndex,
          index);
    }
    return index;
  }

  /** Returns the index through which the local log is known to be that of the current view. */
  private long getVerifiedIndex() {
    return view.isDesignatedLeader() && view.getPhase() == Phase.ACTIVE
        ? log.getLastIndex()
        : matcher.getMatchedIndex();
  }
}
