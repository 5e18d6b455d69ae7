package dev.orderpipe.consensus.view;

import dev.orderpipe.consensus.codec.Phase;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.MemberStatus;
import dev.orderpipe.consensus.store.LocalLog;

/**
 * Expires when a view is not established, or commits nothing, although no member is copying
 * entries. The timeout doubles with each expiry, so a group with slow disks still makes progress.
 */
final class ProgressTimer {
  private static final long MIN_TIMEOUT_NS = 400_000_000;
  private static final long MAX_TIMEOUT_NS = 16 * MIN_TIMEOUT_NS;

  /** A view change would only pass the lead to the member that delays the commits. */
  private static final long WARM_UP_TIMEOUT_NS = 4 * MIN_TIMEOUT_NS;

  private final MemberContext context;
  private final LocalLog log;
  private long timeoutNs = MIN_TIMEOUT_NS;
  private long lastProgressNs;
  private long lastDelayNs;
  private long attemptStartNs;
  private int responsivePeerCount;
  private boolean established;
  private long indexSum;
  private boolean wasLeading;
  private boolean expired;

  ProgressTimer(MemberContext context) {
    this.context = context;
    log = context.getLog();
    context.view().addResetAction(this::startView);
  }

  boolean isExpired() {
    return expired;
  }

  void doWork() {
    MemberStatus first = context.members().getFirstPeer();
    MemberStatus second = context.members().getSecondPeer();
    long newIndexSum =
        log.getCommitIndex() + first.getFields().durableIndex() + second.getFields().durableIndex();
    boolean leading = context.view().isLeading();
    if (newIndexSum != indexSum || (leading && !wasLeading) || !isProgressExpected()) {
      indexSum = newIndexSum;
      restart();
    }
    wasLeading = leading;
    long nowNs = context.clock().getNowNs();
    if (!established) {
      measureViewStart(nowNs);
    }
    if (nowNs - lastProgressNs > MIN_TIMEOUT_NS) {
      lastDelayNs = nowNs;
    } else if (nowNs - lastDelayNs > timeoutNs) {
      timeoutNs = MIN_TIMEOUT_NS;
    }
    boolean awaitsWarmUp = isOnlyPeerWarmingUp(first, second) || isOnlyPeerWarmingUp(second, first);
    long limitNs = awaitsWarmUp ? Math.max(timeoutNs, WARM_UP_TIMEOUT_NS) : timeoutNs;
    if (!expired && nowNs - lastProgressNs > limitNs) {
      expired = true;
      timeoutNs = Math.min(2 * timeoutNs, MAX_TIMEOUT_NS);
      context.countEvent("log_progress_timeouts_total");
    }
  }

  private boolean isProgressExpected() {
    if (context.view().isLeading()) {
      return log.getCommitIndex() < log.getLastIndex()
          || !context.members().hasFollower(context.view().getNumber());
    }
    return context.view().getPhase() == Phase.VIEW_CHANGE;
  }

  private boolean isOnlyPeerWarmingUp(MemberStatus peer, MemberStatus otherPeer) {
    return peer.isWarmingUp() && !context.members().isResponsive(otherPeer);
  }

  /**
   * The time that a view took to start, since its members could reach each other, bounds that of a
   * commit. It replaces a longer timeout, which only an outage has caused.
   */
  private void measureViewStart(long nowNs) {
    int peerCount = context.members().listResponsivePeers().size();
    if (peerCount > responsivePeerCount) {
      attemptStartNs = nowNs;
    }
    responsivePeerCount = peerCount;
    established =
        context.view().getPhase() == Phase.ACTIVE
            && context.members().hasFollower(context.view().getNumber());
    if (established) {
      timeoutNs = Math.clamp(2 * (nowNs - attemptStartNs), MIN_TIMEOUT_NS, timeoutNs);
    }
  }

  private void startView() {
    established = false;
    attemptStartNs = context.clock().getNowNs();
    restart();
  }

  private void restart() {
    lastProgressNs = context.clock().getNowNs();
    expired = false;
  }
}
