package dev.orderpipe.consensus;

import dev.orderpipe.consensus.codec.Phase;
import dev.orderpipe.consensus.store.LocalLog;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.witness.WitnessResponseDecoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this member's log with the entries that the stage replicas have received, all of which
 * were committed. A disk that is reverted together with its proof, as by the snapshot of a virtual
 * machine, passes every local check, and only these witnesses reveal it.
 */
final class WitnessCheck {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessCheck.class);

  /** How long a silent replica is given to contradict the log. */
  private static final long RESPONSE_TIMEOUT_NS = 100_000_000;

  /** One faulty replica must not stop the partition. */
  private static final int MIN_CONTRADICTION_COUNT = 2;

  private static final int REPLICA_COUNT = NodeId.COUNT - NodeId.GROUP_SIZE;

  private record Response(long bootId, long index, long digest) {}

  private final @Nullable Response[] responses = new Response[NodeId.COUNT];
  private final MemberContext context;
  private boolean hasStages;
  private long nonce;
  private long startNs;
  private boolean blocking;
  private long observedIndex;
  private long lastGrowthNs;

  WitnessCheck(MemberContext context) {
    this.context = context;
    context.view().addResetAction(this::restart);
  }

  void requireWitnesses() {
    hasStages = true;
  }

  /** Returns whether the check has kept this member from its view for longer than the timeout. */
  boolean isBlocking() {
    return blocking && context.view().getPhase() != Phase.ACTIVE;
  }

  /** Asks again on every tick, until this member is active. */
  void doWork() {
    if (context.clock().isTickDue()) {
      sendRequestIfNeeded();
    }
  }

  /** Keeps a process's first response, so that a follower need not chase a growing log. */
  void onResponse(NodeId replica, long bootId, WitnessResponseDecoder response) {
    Response earlier = responses[replica.index()];
    if (response.nonce() == nonce && (earlier == null || earlier.bootId() != bootId)) {
      responses[replica.index()] = new Response(bootId, response.logIndex(), response.logDigest());
    }
  }

  /**
   * Returns whether this member may become active with its present log.
   *
   * @param needsRestartedMember whether the quorum consists of two members, one of which has not
   *     been active since its start. Two replicas of each stage must then confirm the log. Any
   *     other quorum is stopped only by contradictions, so that it can replace the nodes of a lost
   *     stage.
   */
  boolean acceptsLog(boolean needsRestartedMember) {
    if (!hasStages) {
      return true;
    }
    int responseCount = 0;
    int contradictionCount = 0;
    boolean confirmed = true;
    for (Role stage : Role.STAGES) {
      int stageConfirmationCount = countResponses(stage, /* contained= */ true);
      int stageContradictionCount = countResponses(stage, /* contained= */ false);
      confirmed &= stageConfirmationCount >= NodeId.MAJORITY;
      contradictionCount += stageContradictionCount;
      responseCount += stageConfirmationCount + stageContradictionCount;
    }
    boolean timedOut = context.clock().getNowNs() - startNs >= RESPONSE_TIMEOUT_NS;
    boolean complete = timedOut || responseCount == REPLICA_COUNT;
    boolean accepted =
        contradictionCount < MIN_CONTRADICTION_COUNT
            && (needsRestartedMember ? confirmed && complete : confirmed || complete);
    if (!accepted && !blocking && !pollLogGrowth() && timedOut) {
      blocking = true;
      reportBlocking(contradictionCount);
    }
    return accepted;
  }

  /** Returns whether the log has grown lately. A follower that still copies it is only behind. */
  private boolean pollLogGrowth() {
    long nowNs = context.clock().getNowNs();
    if (context.getLog().getLastIndex() != observedIndex) {
      observedIndex = context.getLog().getLastIndex();
      lastGrowthNs = nowNs;
    }
    return nowNs - lastGrowthNs < RESPONSE_TIMEOUT_NS;
  }

  private int countResponses(Role stage, boolean contained) {
    int responseCount = 0;
    for (NodeId replica : NodeId.getGroup(stage)) {
      Response response = responses[replica.index()];
      responseCount += response != null && isInLog(response) == contained ? 1 : 0;
    }
    return responseCount;
  }

  /** An entry that has left the cache is committed, so the log cannot hold another in its stead. */
  private boolean isInLog(Response response) {
    LocalLog log = context.getLog();
    return log.containsDigest(response.index(), response.digest())
        || response.index() < log.getFirstCachedIndex() - 1;
  }

  private void reportBlocking(int contradictionCount) {
    if (contradictionCount == 0) {
      LOG.info("Waiting for the third sequencer, or for two replicas of each stage");
      return;
    }
    context.countEvent("log_contradicted_views_total");
    LOG.error(
        "{} replicas have received entries that this log of {} entries lacks, so a sequencer's disk"
            + " was reverted. Start all three sequencers; see docs/replicated-log.md",
        contradictionCount,
        context.getLog().getLastIndex());
  }

  /**
   * The first request overlaps the sync of the promise, so that a failover does not wait for it.
   */
  private void restart() {
    Arrays.fill(responses, null);
    nonce = context.environment().getRandom().nextLong();
    startNs = context.clock().getNowNs();
    blocking = false;
    sendRequestIfNeeded();
  }

  private void sendRequestIfNeeded() {
    ViewState view = context.view();
    boolean joining = view.getPhase() != Phase.HANDSHAKE && view.getPhase() != Phase.ACTIVE;
    if (hasStages && joining && (view.isLeaderSlot() || view.isRestarted())) {
      context.messenger().broadcastWitnessRequest(nonce);
    }
  }
}
