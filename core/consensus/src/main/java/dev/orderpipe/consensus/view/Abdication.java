package dev.orderpipe.consensus.view;

import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.ViewState;
import dev.orderpipe.consensus.store.LocalLog;

/** Makes the leader give up a view that cannot commit, or that another member would lead better. */
public final class Abdication {
  public static final long DISK_STALL_NS = 100_000_000;

  private final MemberContext context;
  private final LocalLog log;
  private final ProgressTimer progressTimer;
  private final LeaderSelection selection;
  private final SlownessDetector slowness;

  /** The last time at which the leader's disk held every committed entry. */
  private long diskCurrentNs;

  Abdication(
      MemberContext context,
      ProgressTimer progressTimer,
      LeaderSelection selection,
      SlownessDetector slowness) {
    this.slowness = slowness;
    this.context = context;
    this.progressTimer = progressTimer;
    this.selection = selection;
    log = context.getLog();
  }

  void doWork() {
    ViewState view = context.view();
    if (!view.isLeading() || log.getDurableIndex() >= log.getCommitIndex()) {
      diskCurrentNs = context.clock().getNowNs();
    }
    if (!view.isDesignatedLeader() || view.getAbdicationCause() != null) {
      return;
    }
    if (progressTimer.isExpired()) {
      view.abdicate("no majority has made progress within the timeout");
    } else if (view.isLeading() && isDiskBehindFollowers()) {
      context.countEvent("log_disk_abdications_total");
      view.abdicate("the leader's disk is stalled or too slow");
    } else if (view.isLeading()
        && selection.isLeaderExcluded()
        && selection.canPeersTakeOver()
        && !selection.isSuccessorTooSlow()) {
      view.abdicate("the leader is ejected");
    } else if (selection.isLeaderLagging() && selection.canPeersTakeOver()) {
      context.countEvent("log_lag_abdications_total");
      view.abdicate("the leader is far behind its peers");
    } else if (view.isLeading() && slowness.pollHandover(selection)) {
      context.countEvent("log_slow_abdications_total");
      view.abdicate("the leader's machine is slow");
    }
  }

  /** A stall of all disks at once is no cause, because a view change would not end it. */
  private boolean isDiskBehindFollowers() {
    long stalledSinceNs = Math.max(diskCurrentNs, context.store().getLastProgressNs());
    return context.clock().getNowNs() - stalledSinceNs > DISK_STALL_NS
        || (log.getCommitIndex() == log.getLastIndex()
            && !log.hasCapacity(context.settings().getFollowerReserveBytes()));
  }
}
