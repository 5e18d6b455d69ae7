package dev.orderpipe.client;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.control.SessionStatusDecoder;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the probes show of a partition's sequencers, and the member to which requests go. */
final class SequencerGroup {
  private static final Logger LOG = LoggerFactory.getLogger(SequencerGroup.class);
  private static final long MIN_ACTIVE_PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long STATUS_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long ROUTE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** One probe can be lost or late, and a change of route reorders the requests in transit. */
  private static final int ROUTE_TIMEOUT_PROBE_COUNT = 2;

  /** With many gateways, the timeout alone is as short as two lost probes. */
  private static final int STATUS_TIMEOUT_PROBE_COUNT = 3;

  /** A working relay stays until the leader has answered every probe for this long. */
  private static final long RELAY_HOLD_NS = TimeUnit.SECONDS.toNanos(10);

  /** A route that loses requests is left once they are this late, and has this long to recover. */
  private static final long LOSSY_ROUTE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int NO_LEADER = -1;

  /** How long probes have gone unanswered. */
  private static final class Silence {
    private long outstandingCount;
    private long durationNs;

    void recordProbe(long elapsedNs) {
      durationNs += outstandingCount > 0 ? elapsedNs : 0;
      outstandingCount++;
    }

    /** The newest probe has had no time to be answered. */
    boolean exceedsRouteTimeout() {
      return durationNs >= ROUTE_TIMEOUT_NS && outstandingCount > ROUTE_TIMEOUT_PROBE_COUNT;
    }

    boolean exceedsStatusTimeout() {
      return durationNs >= STATUS_TIMEOUT_NS && outstandingCount > STATUS_TIMEOUT_PROBE_COUNT;
    }

    void reset() {
      outstandingCount = 0;
      durationNs = 0;
    }
  }

  private final Silence[] memberSilences = {new Silence(), new Silence(), new Silence()};
  private final boolean[] availableFlags = new boolean[NodeId.GROUP_SIZE];

  /** Ended by a status of the leader. While a relay is held, only a relayed one counts. */
  private final Silence routeSilence = new Silence();

  private final long activeProbeIntervalNs;
  private final long idleProbeIntervalNs;
  private long view = -1;
  private int leaderReplicaIndex = NO_LEADER;
  private int targetReplicaIndex;
  private boolean lowDisk;

  /** The followers were not sent the last probe, so the leader answers for them. */
  private boolean isProbingOnlyLeader;

  /**
   * The member in {@code leaderReplicaIndex} last reported an earlier view, as a reverted log does.
   */
  private boolean hasEarlierView;

  /** Cached, because each request reads it. */
  private boolean available;

  private long lastProbeNs;
  private long remainingHoldNs;
  private long lossyRouteView = -1;
  private long lossyRouteStartNs;

  SequencerGroup(int gatewayCount, long idleProbeIntervalNs) {
    activeProbeIntervalNs =
        Math.max(MIN_ACTIVE_PROBE_INTERVAL_NS, RetryBudget.computeIntervalNs(gatewayCount));
    this.idleProbeIntervalNs = idleProbeIntervalNs;
  }

  void applyStatus(int senderReplicaIndex, SessionStatusDecoder status) {
    memberSilences[senderReplicaIndex].reset();
    if (isProbingOnlyLeader && senderReplicaIndex == leaderReplicaIndex) {
      for (Silence silence : memberSilences) {
        silence.reset();
      }
    }
    if (status.available() != 0) {
      // The other members' flags are older, and must not decide alone if this member restarts.
      Arrays.fill(availableFlags, true);
    } else {
      availableFlags[senderReplicaIndex] = false;
    }
    hasEarlierView =
        senderReplicaIndex == leaderReplicaIndex ? status.view() < view : hasEarlierView;
    if (status.view() > view) {
      view = status.view();
      leaderReplicaIndex = NO_LEADER;
      remainingHoldNs = 0;
    }
    if (status.view() == view
        && status.leaderReplicaIndex() >= 0
        && status.leaderReplicaIndex() < NodeId.GROUP_SIZE) {
      leaderReplicaIndex = status.leaderReplicaIndex();
      if (status.fromLeader() != 0) {
        lowDisk = status.lowDisk() != 0;
        confirmRoute(senderReplicaIndex);
      }
    }
    available = computeAvailability();
    selectTarget();
  }

  private void confirmRoute(int senderReplicaIndex) {
    boolean isRelayed = isRelay(senderReplicaIndex);
    if (isRelayed && !isReachable(leaderReplicaIndex)) {
      remainingHoldNs = RELAY_HOLD_NS;
    }
    if (isRelayed || remainingHoldNs <= 0) {
      routeSilence.reset();
    }
  }

  /**
   * Takes the leader's report that requests were lost. A route can pass probes and yet lose most
   * requests, or all full datagrams, so this leaves it if the loss persists.
   *
   * @param delayNs the age of the oldest unanswered request
   */
  void recordGap(long delayNs, long nowNs) {
    if (lossyRouteView != view || delayNs < nowNs - lossyRouteStartNs - LOSSY_ROUTE_TIMEOUT_NS) {
      lossyRouteView = view;
      lossyRouteStartNs = nowNs;
    }
    if (leaderReplicaIndex == NO_LEADER
        || Math.min(delayNs, nowNs - lossyRouteStartNs) < LOSSY_ROUTE_TIMEOUT_NS) {
      return;
    }
    lossyRouteStartNs = nowNs;
    NodeId lossyTarget = getTarget();
    rotateTarget();
    remainingHoldNs = targetReplicaIndex == leaderReplicaIndex ? 0 : RELAY_HOLD_NS;
    LOG.info("Requests to {} are lost, so they now go to {}", lossyTarget, getTarget());
  }

  /**
   * Returns whether the member at {@code replicaIndex} must get the probe that was recorded last.
   */
  boolean needsProbe(int replicaIndex) {
    return !isProbingOnlyLeader || replicaIndex == leaderReplicaIndex;
  }

  /** {@code isKeepAlive} is whether the probe has nothing to repair or report. */
  void recordProbe(boolean isKeepAlive, long nowNs) {
    isProbingOnlyLeader =
        isKeepAlive
            && !hasEarlierView
            && targetReplicaIndex == leaderReplicaIndex
            && availableFlags[leaderReplicaIndex];
    for (Silence silence : memberSilences) {
      isProbingOnlyLeader &= silence.outstandingCount == 0;
    }
    if (remainingHoldNs > 0) {
      boolean isAnswered = memberSilences[leaderReplicaIndex].outstandingCount == 0;
      remainingHoldNs = isAnswered ? remainingHoldNs - (nowNs - lastProbeNs) : RELAY_HOLD_NS;
    }
    // The cap keeps a pause of this process from counting as silence of the members.
    long elapsedNs = Math.min(nowNs - lastProbeNs, activeProbeIntervalNs);
    lastProbeNs = nowNs;
    for (Silence silence : memberSilences) {
      silence.recordProbe(elapsedNs);
    }
    routeSilence.recordProbe(elapsedNs);
    available = computeAvailability();
    selectTarget();
  }

  /**
   * Probes are frequent while a loss report is due, or the last probe has not confirmed both the
   * route and the availability.
   */
  long getProbeDeadlineNs(boolean isLossReportDue) {
    if (isProbingOnlyLeader
        && leaderReplicaIndex != NO_LEADER
        && !availableFlags[leaderReplicaIndex]) {
      return 0; // Only the followers can tell an outage from a leader that is cut off.
    }
    boolean active =
        isLossReportDue || !isAvailabilityCurrent() || routeSilence.outstandingCount > 0;
    return lastProbeNs + (active ? activeProbeIntervalNs : idleProbeIntervalNs);
  }

  long getLastProbeNs() {
    return lastProbeNs;
  }

  private boolean isAvailabilityCurrent() {
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      if (availableFlags[replicaIndex] && memberSilences[replicaIndex].outstandingCount == 0) {
        return true;
      }
    }
    return false;
  }

  boolean isAvailable() {
    return available;
  }

  /** One member's flag suffices, because a member that is cut off or recovering reports false. */
  private boolean computeAvailability() {
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      if (availableFlags[replicaIndex] && !memberSilences[replicaIndex].exceedsStatusTimeout()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether all members have left probes unanswered, as when they have all moved. */
  boolean isSilent() {
    boolean silent = true;
    for (Silence silence : memberSilences) {
      silent &= silence.durationNs >= activeProbeIntervalNs && silence.exceedsRouteTimeout();
    }
    return silent;
  }

  boolean hasResponded() {
    return view >= 0;
  }

  boolean hasLowDisk() {
    return lowDisk;
  }

  NodeId getTarget() {
    return NodeId.of(Role.SEQUENCER, targetReplicaIndex);
  }

  boolean isRelay(int replicaIndex) {
    return replicaIndex == targetReplicaIndex && replicaIndex != leaderReplicaIndex;
  }

  /** Prefers the leader; otherwise rotates over the reachable members until one relays to it. */
  private void selectTarget() {
    if (remainingHoldNs > 0 && !routeSilence.exceedsRouteTimeout()) {
      return; // Each return to a flapping link would stall the requests until it is found down.
    }
    remainingHoldNs = 0;
    if (leaderReplicaIndex != NO_LEADER && isReachable(leaderReplicaIndex)) {
      targetReplicaIndex = leaderReplicaIndex;
    } else if (routeSilence.exceedsRouteTimeout() || !isReachable(targetReplicaIndex)) {
      rotateTarget();
    }
  }

  private void rotateTarget() {
    for (int step = 1; step < NodeId.GROUP_SIZE; step++) {
      int replicaIndex = (targetReplicaIndex + step) % NodeId.GROUP_SIZE;
      if (isReachable(replicaIndex)) {
        targetReplicaIndex = replicaIndex;
        routeSilence.reset();
        return;
      }
    }
  }

  private boolean isReachable(int replicaIndex) {
    return !memberSilences[replicaIndex].exceedsRouteTimeout();
  }
}
