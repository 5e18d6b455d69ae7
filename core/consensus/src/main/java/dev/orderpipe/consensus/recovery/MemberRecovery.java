package dev.orderpipe.consensus.recovery;

import static dev.orderpipe.io.Invariants.check;

import dev.orderpipe.consensus.codec.Phase;
import dev.orderpipe.consensus.codec.RecoveryRequestDecoder;
import dev.orderpipe.consensus.codec.RecoveryResponseDecoder;
import dev.orderpipe.consensus.state.Incarnations;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.MemberStatus;
import dev.orderpipe.consensus.state.ViewState;
import dev.orderpipe.consensus.store.VoteStore;
import dev.orderpipe.protocol.NodeId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives this process an incarnation. With a proven disk that is the next one. Otherwise the member
 * may have forgotten promises and marks, and needs a handshake with both peers: it asks for the
 * highest incarnation that they know, takes a higher one, and waits until both have synced it. From
 * then on they disregard its earlier incarnations, and their views bound all that it promised.
 */
public final class MemberRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(MemberRecovery.class);

  private final MemberContext context;
  private final VoteStore votes;
  private final int ownReplicaIndex;
  private boolean hasIncarnation;
  private long nonce;
  private int respondingReplicas;
  private long highestIncarnation;

  public MemberRecovery(MemberContext context) {
    this.context = context;
    votes = context.store().getVotes();
    ownReplicaIndex = context.members().getSelf().getReplicaIndex();
  }

  public void start() {
    if (context.store().isProven()) {
      incrementIncarnation();
      context.view().resumeView(context.view().getNumber());
    } else {
      startHandshake();
    }
  }

  void incrementIncarnation() {
    long epochMicros = context.environment().getClock().getEpochMicros();
    setIncarnation(Incarnations.createAfterRestart(getIncarnation(), epochMicros));
  }

  /** Until this is true, the member must not publish a status. */
  public boolean hasIncarnation() {
    return hasIncarnation;
  }

  public void onRequest(int replicaIndex, RecoveryRequestDecoder request) {
    context
        .messenger()
        .sendRecoveryResponse(
            replicaIndex, request.nonce(), votes.getVote().incarnations().get(replicaIndex));
  }

  public void onResponse(int replicaIndex, RecoveryResponseDecoder response) {
    if (hasIncarnation || response.nonce() != nonce) {
      return;
    }
    highestIncarnation = Math.max(highestIncarnation, response.knownIncarnation());
    respondingReplicas |= 1 << replicaIndex;
    if (Integer.bitCount(respondingReplicas) == NodeId.GROUP_SIZE - 1) {
      setIncarnation(
          Incarnations.createAfterHandshake(highestIncarnation, context.environment().getRandom()));
    }
  }

  public void doWork() {
    if (hasIncarnation) {
      compareIncarnations(context.members().getFirstPeer(), context.members().getSecondPeer());
    } else if (context.clock().isTickDue()) {
      context.messenger().broadcastRecoveryRequest(nonce);
    }
  }

  private void compareIncarnations(MemberStatus first, MemberStatus second) {
    long knownToFirst = first.getFields().incarnations(ownReplicaIndex);
    long knownToSecond = second.getFields().incarnations(ownReplicaIndex);
    ViewState view = context.view();
    if (Incarnations.isSuperseded(getIncarnation(), knownToFirst)
        || Incarnations.isSuperseded(getIncarnation(), knownToSecond)) {
      LOG.warn("A peer knows a later incarnation of this member; recovering from both peers");
      context.countEvent("log_superseded_incarnations_total");
      context.store().revokeProof(context.environment().getRandom().nextLong());
      startHandshake();
    } else if (view.getPhase() == Phase.HANDSHAKE
        && Math.min(knownToFirst, knownToSecond) == getIncarnation()) {
      view.resumeView(Math.max(view.getNumber(), Math.max(first.getView(), second.getView())));
      context.countEvent("log_handshakes_total");
      LOG.info("Both peers have recorded this incarnation; resuming in view {}", view.getNumber());
    }
  }

  private void startHandshake() {
    hasIncarnation = false;
    nonce = context.environment().getRandom().nextLong();
    respondingReplicas = 0;
    highestIncarnation = getIncarnation();
    context.view().startHandshake();
  }

  private long getIncarnation() {
    return votes.getVote().incarnations().get(ownReplicaIndex);
  }

  private void setIncarnation(long incarnation) {
    check(
        incarnation > getIncarnation(), "the incarnation increases", incarnation, getIncarnation());
    votes.setVote(votes.getVote().withIncarnation(ownReplicaIndex, incarnation));
    hasIncarnation = true;
  }
}
