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

  public void onRequest(int replicaIndex, RepairRequestDecoder request) {
    if (!isSourceFor(replicaIndex, request.view())) {
      return;
    }
    // A follower that is not active yet requests the view's initial log, which is no loss.
    if (context.view().isDesignatedLeader()
        && context.members().getStatus(replicaIndex).isActiveIn(request.view())) {
      context
          .lossLimit()
          .recordRepairRequest(
              replicaIndex,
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
      context.messenger().sendEntry(replicaIndex, request.view(), entry);
      budgetBytes -= entry.getLength();
      entryCount++;
    }
    resentEntries.addAndGet(entryCount);
    context
        .messenger()
        .sendRepairEnd(replicaIndex, request.view(), request.firstIndex(), entryCount);
  }

  private boolean hasTwoFollowers() {
    Members members = context.members();
    long view = context.view().getNumber();
    return members.isFollowing(members.getFirstPeer(), view)
        && members.isFollowing(members.getSecondPeer(), view);
  }

  private boolean isSourceFor(int replicaIndex, long requestView) {
    ViewState view = context.view();
    return requestView == view.getNumber()
        && (view.isDesignatedLeader()
            ? view.getPhase() == Phase.ACTIVE
            : view.getPhase() == Phase.VIEW_CHANGE && replicaIndex == view.getLeaderReplicaIndex());
  }

  private @Nullable Entry findEntry(long index) {
    LocalLog log = context.getLog();
    if (index > log.getLastIndex()) {
      return context.view().isDesignatedLeader()
          ? null
          : context.reorderBuffer().findEntry(index, 0);
    }
    return log.isCached(index) ? log.getEntry(index) : null;
  }
}
