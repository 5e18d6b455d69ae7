package dev.orderpipe.consensus.view;

import dev.orderpipe.consensus.state.DelayMeter;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.MemberStatus;
import dev.orderpipe.consensus.state.Members;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this member's machine is clearly slower than both of its peers. One slow link, or
 * a delay that two members share, makes nobody slow: no other leader would avoid it. See
 * journal/slow-leader.md.
 */
public final class SlownessDetector {
  private static final Logger LOG = LoggerFactory.getLogger(SlownessDetector.class);

  /** The product of excess delay and its duration at which the member is slow. */
  private static final double SLOW_EXCESS_MICROS_TIMES_NS = 1000 * 0.6e9;

  /** One pause can raise the means of two windows. */
  private static final double MAX_EVIDENCE_PER_WINDOW = 0.25;

  private static final double MAX_FAST_EVIDENCE = 2 * MAX_EVIDENCE_PER_WINDOW;
  private static final double RECOVERED_EVIDENCE = 0.1;
  private static final double EVIDENCE_DECAY_NS = 400e6;
  private static final long MIN_PROBATION_NS = TimeUnit.SECONDS.toNanos(3);
  private static final long MAX_PROBATION_NS = TimeUnit.SECONDS.toNanos(60);

  /** A successor that was never fast for this long may be slow only because it leads. */
  private static final long MIN_FAST_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

  private final HandoverBudget budget = new HandoverBudget();
  private final SurgeDetector surges = new SurgeDetector();
  private final MemberContext context;
  private final Members members;
  private final long minExcessMicros;
  private final long windowNs;
  private final AtomicLong excessGauge;

  private long windowEndNs;

  /** From 0 to 1, at which the member is slow. */
  private double evidence;

  private boolean slow;
  private long probationNs;
  private long probationEndNs;
  private int leaderReplicaIndex;
  private long fastWindowCount;
  private long earliestHandoverNs;

  public SlownessDetector(MemberContext context) {
    this.context = context;
    members = context.members();
    minExcessMicros = TimeUnit.MICROSECONDS.convert(context.settings().detection().minSlowExcess());
    windowNs = context.settings().detection().delayWindow().toNanos();
    excessGauge = context.registerMetric("log_excess_delay_nanoseconds");
    context.view().addResetAction(this::startView);
  }

  public boolean isSlow() {
    return slow;
  }

  /** Returns whether the member should not take over from a working leader. */
  public boolean isRecentlySlow() {
    return context.clock().getNowNs() < probationEndNs;
  }

  /** Returns whether this leader must hand over. */
  boolean pollHandover(LeaderSelection selection) {
    if (!slow || fastWindowCount > 0) {
      return false;
    }
    if (selection.areRequestsRefused()) {
      return selection.hasFastSuccessor(/* acceptsRecentlySlow= */ true);
    }
    if (selection.isSaturated() || surges.isSurge()) {
      return false;
    }
    long nowNs = context.clock().getNowNs();
    boolean isDue = nowNs >= earliestHandoverNs && budget.hasToken(nowNs);
    boolean permitsOverrides = context.settings().detection().permitsOverrides();
    return selection.hasFastSuccessor(/* acceptsRecentlySlow= */ permitsOverrides)
        && (isDue || (permitsOverrides && budget.tryOverrideForSevereExcess(nowNs)));
  }

  public void doWork() {
    long nowNs = context.clock().getNowNs();
    if (nowNs < windowEndNs) {
      return;
    }
    windowEndNs = nowNs + windowNs;
    members.getDelayMeter().closeWindow();
    long excessMicros = computeExcessMicros(members.getFirstPeer(), members.getSecondPeer());
    excessGauge.setRelease(TimeUnit.MICROSECONDS.toNanos(excessMicros));
    budget.recordWindow(excessMicros, context.view().isLeading(), nowNs);
    if (excessMicros >= minExcessMicros) {
      double increment = (double) excessMicros * windowNs / SLOW_EXCESS_MICROS_TIMES_NS;
      evidence = Math.min(1, evidence + Math.min(increment, MAX_EVIDENCE_PER_WINDOW));
      fastWindowCount = 0;
    } else {
      evidence -= evidence * windowNs / EVIDENCE_DECAY_NS;
      if (++fastWindowCount * windowNs >= MIN_FAST_DURATION_NS) {
        earliestHandoverNs = 0;
      }
    }
    surges.recordWindow(evidence < MAX_FAST_EVIDENCE, context.getLog().getTotalBytes(), nowNs);
    updateResult(excessMicros, nowNs);
  }

  /** Returns 0 unless this member's round trip and sync take twice as long as its peers'. */
  private long computeExcessMicros(MemberStatus first, MemberStatus second) {
    long peerRoundTrip =
        Math.min(
            first.getFields().roundTripsMicros(second.getReplicaIndex()),
            second.getFields().roundTripsMicros(first.getReplicaIndex()));
    if (peerRoundTrip <= 0 || !members.isResponsive(first) || !members.isResponsive(second)) {
      return 0;
    }
    long peerSync = Math.max(first.getFields().syncMicros(), second.getFields().syncMicros());
    DelayMeter meter = members.getDelayMeter();
    long ownRoundTrip = Math.min(meter.getRoundTripMicros(first), meter.getRoundTripMicros(second));
    long excess =
        Math.max(0, ownRoundTrip - peerRoundTrip)
            + (peerSync == 0 ? 0 : Math.max(0, meter.getSyncMicros() - peerSync));
    return excess >= peerRoundTrip + peerSync ? excess : 0;
  }

  private void updateResult(long excessMicros, long nowNs) {
    if (!slow && evidence >= 1) {
      slow = true;
      boolean isRelapse = nowNs < probationEndNs + MAX_PROBATION_NS;
      probationNs = Math.clamp(isRelapse ? 2 * probationNs : 0, MIN_PROBATION_NS, MAX_PROBATION_NS);
      LOG.warn(
          "This machine is slow: a round trip and a sync take {} us longer than its peers'; a sync"
              + " takes {} us",
          excessMicros,
          members.getDelayMeter().getSyncMicros());
    } else if (slow && evidence < RECOVERED_EVIDENCE) {
      slow = false;
      LOG.info("This machine is no longer slow");
    }
    if (slow) {
      probationEndNs = nowNs + probationNs;
    }
  }

  private void startView() {
    if (members.getStatus(leaderReplicaIndex).isSlow()) {
      budget.recordHandover(context.clock().getNowNs());
    }
    if (leaderReplicaIndex != members.getSelf().getReplicaIndex()
        && members.getStatus(leaderReplicaIndex).isSlow()) {
      earliestHandoverNs = context.clock().getNowNs() + MAX_PROBATION_NS;
      fastWindowCount = 0;
    }
    leaderReplicaIndex = context.view().getLeaderReplicaIndex();
  }
}
