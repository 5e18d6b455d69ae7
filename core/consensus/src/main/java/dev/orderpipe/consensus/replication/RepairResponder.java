package dev.orderpipe.consensus.replication;

import dev.orderpipe.consensus.codec.Phase;
import dev.orderpipe.consensus.codec.RepairRequestDecoder;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.Members;
import dev.orderpipe.consensus.state.ViewState;
import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.consensus.store.LocalLog;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Answers repair requests from memory: a leader its followers', and a voter its new leader's. */
public final class RepairResponder {
  private final MemberContext context;
  private final AtomicLong resentEntries;

  public RepairResponder(MemberContext context) {
    this.context = context;
    resentEntries = context.registerMetric("log_resent_entries_total");
  }

  public void onRequest(int slot, RepairRequestDecoder request) {
    if (!isSourceFor(slot, request.view())) {
      return;
    }
    // A follower that is not active yet requests the view's initial log, which is no loss.
    if (context.view().isLeaderSlot()
        && context.members().getStatus(slot).isActiveIn(request.view())) {
      context
          .lossLimit()
          .recordRepairRequest(
              slot,
              !hasTwoFollowers(),
              request.firstIndex(),
              context.getLog().getCommitIndex(),
              context.clock().getNowNs());
    }
    int entryCount = 0;
    int budgetBytes = context.settings().repairBytes();
    for (long index = request.firstIndex();
        index <= request.lastIndex() && budgetBytes > 0;
        index++) {
      Entry entry = findEntry(index);
      if (entry == null) {
        break;
      }
      context.messenger().sendEntry(slot, request.view(), entry);
      budgetBytes -= entry.getLength();
      entryCount++;
    }
    resentEntries.addAndGet(entryCount);
    context.messenger().sendRepairEnd(slot, request.view(), request.firstIndex(), entryCount);
  }

  private boolean hasTwoFollowers() {
    Members members = context.members();
    long view = context.view().getNumber();
    return members.isFollowing(members.getFirstPeer(), view)
        && members.isFollowing(members.getSecondPeer(), view);
  }

  private boolean isSourceFor(int slot, long requestView) {
    ViewState view = context.view();
    return requestView == view.getNumber()
        && (view.isLeaderSlot()
            ? view.getPhase() == Phase.ACTIVE
            : view.getPhase() == Phase.VIEW_CHANGE && slot == view.getLeaderSlot());
  }

  private @Nullable Entry findEntry(long index) {
    LocalLog log = context.getLog();
    if (index > log.getLastIndex()) {
      return context.view().isLeaderSlot() ? null : context.reorderBuffer().findEntry(index, 0);
    }
    return log.isCached(index) ? log.getEntry(index) : null;
  }
}
