package dev.orderpipe.consensus.recovery;

import dev.orderpipe.consensus.codec.Phase;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.ViewState;
import dev.orderpipe.consensus.store.LocalLog;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.witness.WitnessResponseDecoder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this member's log with the entries that the stage replicas know to be committed. A disk
 * that is reverted together with its proof, as by the snapshot of a virtual machine, passes every
 * local check, and only these witnesses reveal it.
 */
public final class WitnessCheck {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessCheck.class);

  /** How long a silent replica is given to contradict the log. */
  private static final long RESPONSE_TIMEOUT_NS = 100_000_000;

  private static final List<NodeId> REPLICAS = NodeId.ALL.subList(NodeId.GROUP_SIZE, NodeId.COUNT);

  private final @Nullable WitnessResponse[] responses = new WitnessResponse[NodeId.COUNT];
  private final WitnessReports reports;
  private final WitnessReports supersededReports;
  private final MemberContext context;
  private boolean hasStages;
  private long nonce;
  private long startNs;
  private boolean blocking;
  private long observedIndex;
  private long lastGrowthNs;

  public WitnessCheck(MemberContext context) {
    this.context = context;
    reports = new WitnessReports(context);
    supersededReports = new WitnessReports(context);
    context.view().addResetAction(this::restart);
  }

  /** See {@link WitnessReports#reviewReports}. */
  public void reviewReports() {
    reports.reviewReports();
    supersededReports.reviewReports();
  }

  public void requireWitnesses() {
    hasStages = true;
  }

  /** Returns whether the check has kept this member from its view for longer than the timeout. */
  public boolean isBlocking() {
    return blocking && context.view().getPhase() != Phase.ACTIVE;
  }

  /** Asks again on every tick, until this member is active. */
  public void doWork() {
    if (context.clock().isTickDue()) {
      sendRequestIfNeeded();
      reports.startReads();
    }
  }

  /** Keeps the first current entry, so that a follower need not chase a growing log. */
  public void onResponse(NodeId replica, WitnessResponseDecoder message) {
    WitnessResponse response =
        WitnessResponse.decode(message, context.environment().getClock().getEpochMicros());
    if (message.superseded() != 0) {
      supersededReports.recordReport(replica, response);
      supersededReports.startRead(replica.index());
      return;
    }
    reports.recordReport(replica, response);
    if (!response.isCurrent()) {
      // Under load no tick is due, and the replica stays stale until this read has completed.
      reports.startRead(replica.index());
    }
    if (message.nonce() == nonce) {
      WitnessResponse earlier = responses[replica.index()];
      responses[replica.index()] =
          earlier != null && earlier.isCurrent() && response.isCurrent()
              ? earlier.withClockOffset(response.clockOffsetMicros())
              : response;
    }
  }

  /** Returns whether this member may become active with its present log. */
  public boolean acceptsLog(WitnessRequirement requirement) {
    if (!hasStages) {
      return true;
    }
    List<NodeId> contradictions = REPLICAS.stream().filter(this::isContradictedBy).toList();
    boolean timedOut = context.clock().getNowNs() - startNs >= RESPONSE_TIMEOUT_NS;
    // After an absence, even a replica whose entry was never acknowledged is worth waiting for.
    boolean sufficient =
        requirement != WitnessRequirement.TWO_CURRENT_WITH_EQUAL_CLOCKS
            && isConfirmed(WitnessRequirement.TWO_CURRENT);
    boolean accepted =
        contradictions.isEmpty()
            && isConfirmed(requirement)
            && (sufficient || timedOut || isComplete());
    if (!accepted && !blocking && !pollLogGrowth() && timedOut) {
      blocking = true;
      reportBlocking(contradictions);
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

  private boolean isComplete() {
    return REPLICAS.stream().allMatch(replica -> responses[replica.index()] != null);
  }

  private boolean isConfirmed(WitnessRequirement requirement) {
    for (NodeId replica : REPLICAS) {
      NodeId peer = NodeId.of(replica.role(), (replica.replicaIndex() + 1) % NodeId.GROUP_SIZE);
      if (requirement.isMetBy(getConfirmation(replica), getConfirmation(peer))) {
        return true;
      }
    }
    return false;
  }

  /** A speculative entry that the log lacks was either lost, or answered and then reverted. */
  private @Nullable WitnessResponse getConfirmation(NodeId replica) {
    WitnessResponse response = responses[replica.index()];
    LocalLog log = context.getLog();
    boolean lacksSpeculativeEntry =
        response != null
            && response.speculativeIndex() >= log.getFirstCachedIndex()
            && !log.containsDigest(response.speculativeIndex(), response.speculativeDigest());
    return lacksSpeculativeEntry ? response.asStale() : response;
  }

  /** A follower's log may be behind the newest reports, but a new leader's must not be. */
  private boolean isContradictedBy(NodeId replica) {
    WitnessResponse response = responses[replica.index()];
    return (response != null && reports.contradictsLog(replica, response))
        || (context.view().isDesignatedLeader()
            && (reports.isContradictedBy(replica) || supersededReports.isContradictedBy(replica)));
  }

  private void reportBlocking(List<NodeId> contradictions) {
    if (contradictions.isEmpty()) {
      LOG.warn(
          "Waiting for the third sequencer, or for two current replicas of one stage; see"
              + " docs/operating/outages.md");
      return;
    }
    context.countEvent("log_contradicted_views_total");
    LOG.error(
        "{} replicas have received entries that this log of {} entries lacks, so a sequencer's disk"
            + " was reverted: {}. Start all three sequencers; see docs/operating/outages.md",
        contradictions.size(),
        context.getLog().getLastIndex(),
        contradictions);
  }

  /**
   * Discards the responses, and asks again. The first request of a view overlaps the sync of the
   * promise, so that a failover does not wait for it.
   */
  public void restart() {
    Arrays.fill(responses, null);
    // A memory snapshot also reverts the random generator.
    nonce =
        context.environment().getRandom().nextLong()
            + context.environment().getClock().getEpochMicros();
    startNs = context.clock().getNowNs();
    blocking = false;
    sendRequestIfNeeded();
  }

  private void sendRequestIfNeeded() {
    ViewState view = context.view();
    boolean joining = view.getPhase() != Phase.HANDSHAKE && view.getPhase() != Phase.ACTIVE;
    if (hasStages && joining && (view.isDesignatedLeader() || view.wasAbsent())) {
      context.messenger().broadcastWitnessRequest(nonce);
    }
  }
}
