package dev.orderpipe.consensus.member;

import dev.orderpipe.consensus.codec.StatusEncoder;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.MemberStatus;
import dev.orderpipe.consensus.state.Members;
import dev.orderpipe.consensus.store.LocalLog;
import dev.orderpipe.consensus.store.LogStore;
import dev.orderpipe.consensus.store.Vote;
import dev.orderpipe.consensus.view.Abdication;
import dev.orderpipe.consensus.view.SlownessDetector;
import dev.orderpipe.protocol.NodeId;
import java.util.List;

/**
 * Sends this member's status whenever its mark, vote, phase or suspicion changes, and on every
 * tick. While a vote is being written, heartbeats repeat the last durable state.
 */
final class StatusPublisher {
  private final StatusEncoder encoder = new StatusEncoder();
  private final MemberContext context;
  private final LogStore store;
  private final SlownessDetector slowness;
  private final MemberStatus self;
  private long publishedRevision = -1;
  private boolean acknowledgesReceipts;

  StatusPublisher(MemberContext context, SlownessDetector slowness) {
    this.slowness = slowness;
    this.context = context;
    store = context.store();
    self = context.members().getSelf();
    encoder.wrap(self.getBuffer(), 0);
  }

  /** Sets whether a follower sends its status for new entries, without waiting for their write. */
  void setAcknowledgesReceipts(boolean acknowledgesReceipts) {
    this.acknowledgesReceipts = acknowledgesReceipts;
  }

  /** Sends a status if one is due. {@code replaying}: the listener is far behind the log. */
  void publishStatus(boolean suspectsLeader, boolean replaying) {
    boolean durable = store.getVotes().isDurable();
    if (!durable && !self.isPublished()) {
      return;
    }
    boolean suspecting =
        suspectsLeader || (!durable && self.getView() < context.view().getNumber());
    if (store.getLog().getDurableIndex() != self.getFields().durableIndex()) {
      context.clock().markBusy();
    }
    if (suspecting != self.getFields().flags().suspecting() || (durable && hasStateChanged())) {
      context.clock().markBusy();
    } else if (!context.clock().isTickDue()) {
      return;
    }
    if (durable) {
      store.recordProof();
      encodeVote(store.getVotes().getVote());
      encodeLog(store.getLog());
    }
    encodeHealth(suspecting, replaying);
    context.broadcaster().broadcastStatus(self.getBuffer());
  }

  private boolean hasStateChanged() {
    return (store.getLog().getDurableIndex() != self.getFields().durableIndex()
            && !isMarkRedundant())
        || isReceiptDue()
        || store.getVotes().getVote().revision() != publishedRevision
        || context.view().getPhase() != self.getFields().phase();
  }

  private boolean isReceiptDue() {
    return acknowledgesReceipts
        && !context.view().isDesignatedLeader()
        && store.getLog().getLastIndex() != self.getLastIndex();
  }

  /** The last of the three marks commits nothing, so it waits for the next status. */
  private boolean isMarkRedundant() {
    MemberStatus first = context.members().getFirstPeer();
    MemberStatus second = context.members().getSecondPeer();
    return Math.min(first.getFields().durableIndex(), second.getFields().durableIndex())
            >= store.getLog().getDurableIndex()
        && first.isReceivingFrom(second.getReplicaIndex())
        && second.isReceivingFrom(first.getReplicaIndex());
  }

  private void encodeVote(Vote vote) {
    publishedRevision = vote.revision();
    List<Long> incarnations = vote.incarnations();
    encoder
        .putIncarnations(incarnations.get(0), incarnations.get(1), incarnations.get(2))
        .view(vote.view())
        .logView(vote.logView())
        .lostLogView(vote.lostRank().logView())
        .lostIndex(vote.lostRank().index())
        .phase(context.view().getPhase())
        .flags()
        .proven(store.isProven())
        .restarted(context.view().isRestarted())
        .isolated(context.view().isIsolated())
        .trusted(store.isTrusted());
  }

  private void encodeLog(LocalLog log) {
    encoder
        .lastIndex(log.getLastIndex())
        .lastDigest(log.getLastDigest())
        .durableIndex(log.getDurableIndex())
        .durableDigest(log.getDigest(log.getDurableIndex()))
        .commitIndex(log.getCommitIndex())
        .firstCachedIndex(log.getFirstCachedIndex())
        .baseIndex(store.getSnapshots().getBase().getIndex())
        .lastBufferedIndex(context.reorderBuffer().getLastIndex());
  }

  private void encodeHealth(boolean suspecting, boolean replaying) {
    Members members = context.members();
    int responsiveReplicas = 0;
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      responsiveReplicas |=
          members.isResponsive(members.getStatus(replicaIndex)) ? 1 << replicaIndex : 0;
    }
    long stallNs = context.clock().getNowNs() - store.getLastProgressNs();
    members.getDelayMeter().encodeDelays(encoder);
    encoder
        .statusNumber(self.getFields().statusNumber() + 1)
        .heartbeatIntervalNs(context.clock().scheduleTick(context.environment().getClock()))
        .responsiveReplicas((short) responsiveReplicas)
        .flags()
        .suspecting(suspecting)
        .replaying(replaying)
        .slow(slowness.isSlow())
        .recentlySlow(slowness.isRecentlySlow())
        .warmingUp(members.isWarmingUp())
        .diskStalled(stallNs > Abdication.DISK_STALL_NS);
  }
}
